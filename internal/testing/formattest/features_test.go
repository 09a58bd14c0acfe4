package formattest

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/transport"
)

// These describe the archives from version 4 on, so they must not change.
const (
	firstFeatureVersion  = 4
	replacedFileSize     = 60_000
	revokedCertificateID = "0123456789abcdef"
	scheduleName         = "monthly"
	scheduleSeconds      = 30 * 24 * 3600
)

var tenantQuota = client.Quota{Size: 1 << 20, FileCount: 2}

func connectAdminClient(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	options := testclient.GetOptions(cluster, cluster.Admin())
	options.Region = "east"
	return testclient.ConnectForFaults(t, options)
}

func connectControl(t *testing.T, cluster *testcluster.Cluster) (controlpb.AccessAdminClient, controlpb.SnapshotsClient) {
	admin, _ := connectAdmin(t, cluster)
	pool := transport.NewPool(cluster.Admin().Endpoint, admin.GetMap)
	t.Cleanup(pool.Close)
	connection := pool.Get(cluster.Node("east-node-0").ID, transport.ClassMetadata)
	return controlpb.NewAccessAdminClient(connection), controlpb.NewSnapshotsClient(connection)
}

// writeFeatures creates a full tenant and a snapshot, both called name. Only the snapshot keeps the first content of the tenant's file.
func writeFeatures(t *testing.T, cluster *testcluster.Cluster, name string) {
	ctx, admin := t.Context(), connectAdminClient(t, cluster)
	require.NoError(t, admin.Mkdir(ctx, name, 0o755))
	require.NoError(t, admin.WriteFile(ctx, name+"/file", generateContent(name, replacedFileSize), 0o644))
	_, err := admin.CreateTenant(ctx, name, name, tenantQuota)
	require.NoError(t, err)
	_, err = admin.CreateSnapshot(ctx, name)
	require.NoError(t, err)
	require.NoError(t, admin.WriteFile(ctx, name+"/file", []byte(name), 0o644))
}

func writeSettings(t *testing.T, cluster *testcluster.Cluster) {
	access, snapshots := connectControl(t, cluster)
	revocation := &controlpb.Revocation{CertificateId: revokedCertificateID}
	_, err := access.ChangeAccess(t.Context(), &controlpb.AccessChange{Kind: &controlpb.AccessChange_Revoke{Revoke: revocation}})
	require.NoError(t, err)
	_, err = snapshots.SetSchedule(t.Context(), &controlpb.SnapshotSchedule{Name: scheduleName, IntervalSeconds: scheduleSeconds, KeepCount: 3})
	require.NoError(t, err)
}

// requireFeatures reads back what writeFeatures wrote.
func requireFeatures(t *testing.T, cluster *testcluster.Cluster, name string) {
	ctx, admin := t.Context(), connectAdminClient(t, cluster)
	requireContent(t, admin, name+"/file", []byte(name))
	snapshot, err := admin.OpenSnapshot(ctx, name)
	require.NoError(t, err)
	replaced, _, err := snapshot.Resolve(ctx, name+"/file")
	require.NoError(t, err)
	content := make([]byte, 2*replacedFileSize)
	count, err := snapshot.OpenFile(&replaced.Description).ReadAt(ctx, content, 0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(generateContent(name, replacedFileSize), content[:count]), "content in snapshot %q", name)

	tenant, err := admin.FindTenant(ctx, name)
	require.NoError(t, err)
	require.True(t, tenant.IsActive())
	require.Equal(t, tenantQuota, tenant.Quota)
	require.ErrorIs(t, admin.Symlink(ctx, "file", name+"/symlink"), syscall.EDQUOT)
}

// requireSettings reads back what writeSettings wrote.
func requireSettings(t *testing.T, cluster *testcluster.Cluster) {
	access, snapshots := connectControl(t, cluster)
	registry, err := access.ListAccess(t.Context(), &controlpb.ListAccessRequest{})
	require.NoError(t, err)
	require.Len(t, registry.Revocations, 1)
	require.Equal(t, revokedCertificateID, registry.Revocations[0].CertificateId)
	list, err := snapshots.ListSnapshots(t.Context(), &controlpb.ListSnapshotsRequest{})
	require.NoError(t, err)
	require.Len(t, list.Schedules, 1)
	require.Equal(t, scheduleName, list.Schedules[0].Name)
	require.EqualValues(t, scheduleSeconds, list.Schedules[0].IntervalSeconds)
}

package access

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/volume"
)

const testCertificateID = "00112233aabbccdd"

func listPermittedMethods(guard *Guard, identity pki.Identity) (names []string) {
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for index := range service.Methods().Len() {
				method := string(service.Methods().Get(index).Name())
				if guard.Authorize(context.Background(), identity, "/"+string(service.FullName())+"/"+method) == nil {
					names = append(names, string(service.Name())+"."+method)
				}
			}
		}
		return true
	})
	return names
}

func TestRestrictedCertificatesCallOnlyListedMethods(t *testing.T) {
	guard := NewGuard()
	guard.Confirm(&controlpb.AccessRegistry{Tenants: []*controlpb.TenantRecord{{Id: 7, State: controlpb.TenantState_TENANT_STATE_ACTIVE}}}, 0, time.Now())
	const common = `Discovery.ListNodes Control.OpenSession Control.RenewSession Control.CloseSession Control.FenceSessions
		Control.ListCandidates Metadata.Attach BulkRead.DescribeEntries Chunks.Read Chunks.GetHealth Snapshots.ListSnapshots
		SnapshotRead.LookupNames SnapshotRead.ListDirectory SnapshotRead.DescribeInodes SnapshotRead.GetExtents `
	for identity, expected := range map[pki.Identity]string{
		{}: "",
		{Role: pki.RoleClient, Tenant: 7, IsReadOnly: true}: common,
		{Role: pki.RoleClient, Tenant: 7}:                   common + "Control.AllocateInodeRange Control.LockMoves Control.UnlockMoves Chunks.Upload",
		{Role: pki.RoleClient, IsReadOnly: true}:            common + "Ownership.GetOwner Chunks.Locate SnapshotRead.ListChangedInodes",
	} {
		assert.ElementsMatch(t, strings.Fields(expected), listPermittedMethods(guard, identity), "%#v", identity)
	}
}

func TestGuardKeepsRevocationAfterOlderRegistry(t *testing.T) {
	guard, identity := NewGuard(), pki.Identity{Role: pki.RoleAdmin, CertificateID: testCertificateID}
	guard.Update(&controlpb.AccessRegistry{ChangeId: 2, Revocations: []*controlpb.Revocation{{CertificateId: testCertificateID}}})
	guard.Update(&controlpb.AccessRegistry{ChangeId: 1})
	assert.Empty(t, listPermittedMethods(guard, identity))
	assert.True(t, guard.IsRefused(identity))
	assert.False(t, guard.IsRefused(pki.Identity{Role: pki.RoleNode, CertificateID: testCertificateID}))
}

func TestGuardServesNoClientWithoutRegistry(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	guard := NewGuard()
	err := guard.Authorize(ctx, pki.Identity{Role: pki.RoleClient}, chunkpb.Chunks_Read_FullMethodName)
	assert.Equal(t, codes.Unavailable, status.Code(err))
	require.NoError(t, guard.Authorize(ctx, pki.Identity{Role: pki.RoleAdmin}, controlpb.SessionAdmin_ListSessions_FullMethodName))
}

func TestRevocationCoversOnlyImplicitIDsOfItsName(t *testing.T) {
	revoke := func(registry *controlpb.AccessRegistry, coversName bool) *controlpb.AccessRegistry {
		revocation := &controlpb.Revocation{CertificateId: testCertificateID, Name: "web", CoversName: coversName}
		next, err := Apply(registry, &controlpb.AccessChange{Kind: &controlpb.AccessChange_Revoke{Revoke: revocation}}, 0, volume.ClusterVersion5)
		require.NoError(t, err)
		return next
	}
	guard := NewGuard()
	guard.Update(revoke(revoke(nil, false), true))
	assert.True(t, guard.IsRefused(pki.Identity{Role: pki.RoleClient, Name: "web", HasImplicitID: true}))
	assert.False(t, guard.IsRefused(pki.Identity{Role: pki.RoleClient, Name: "web"}))
	assert.False(t, guard.IsRefused(pki.Identity{Role: pki.RoleClient, Name: "other", HasImplicitID: true}))
}

func TestAnswerThatAnUpdateHasOvertakenConfirmsNothing(t *testing.T) {
	guard := NewGuard()
	guard.Update(&controlpb.AccessRegistry{ChangeId: 3})
	assert.False(t, guard.Confirm(&controlpb.AccessRegistry{ChangeId: 2}, 1, time.Now()))
	assert.EqualValues(t, 3, guard.GetChangeID())
	assert.False(t, guard.MayRead(pki.Identity{Role: pki.RoleAdmin}))
}

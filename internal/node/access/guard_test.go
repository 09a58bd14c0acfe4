package access

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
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
	guard.Update(&controlpb.AccessRegistry{Tenants: []*controlpb.TenantRecord{{Id: 7, State: controlpb.TenantState_TENANT_STATE_ACTIVE}}})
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

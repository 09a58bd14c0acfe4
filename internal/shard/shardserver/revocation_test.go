package shardserver_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

func (cluster *fixture) getRecord(inode client.Inode) *metapb.OwnershipRecord {
	cluster.t.Helper()
	owner, err := metapb.NewOwnershipClient(cluster.dialHub(cluster.Admin())).GetOwner(cluster.t.Context(), &metapb.GetOwnerRequest{Inode: uint64(inode)})
	require.NoError(cluster.t, err)
	return owner.Location.Record
}

func (cluster *fixture) newPinCommand(inode client.Inode) *metapb.Command {
	change := &metapb.SetRecord{Inode: uint64(inode), ExpectedVersion: cluster.getRecord(inode).Version, Record: &metapb.OwnershipRecord{IsPinned: true}}
	return &metapb.Command{Kind: &metapb.Command_SetRecord{SetRecord: change}}
}

func TestOwnerChangeThatArrivesAfterRevocationIsRefused(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		creator := cluster.connectClient("east")
		early, late := creator.makeDirectory("early"), creator.makeDirectory("late")
		id := cluster.NewClientWithIdentity("west", pki.Identity{Role: pki.RoleAdmin, Name: "leaked"}).Credentials.Identity().CertificateID
		administrator, err := (&controlpb.Caller{CertificateId: id}).MarshalVT()
		require.NoError(t, err)
		shards := metapb.NewShardsClient(cluster.Node("west").Pool.Get(cluster.Node("east").ID, transport.ClassMetadata))
		sendPin := func(inode client.Inode) syscall.Errno {
			result, err := shards.Execute(t.Context(), &metapb.ExecuteRequest{Shard: uint32(volume.InodeID(inode).Shard()), Command: cluster.newPinCommand(inode), Administrator: administrator})
			require.NoError(t, err)
			return syscall.Errno(result.Errno)
		}
		require.Zero(t, sendPin(early))
		require.True(t, cluster.getRecord(early).IsPinned)

		revocation := &controlpb.AccessChange{Kind: &controlpb.AccessChange_Revoke{Revoke: &controlpb.Revocation{CertificateId: id}}}
		_, err = controlpb.NewAccessAdminClient(cluster.dialHub(cluster.Admin())).ChangeAccess(t.Context(), revocation)
		require.NoError(t, err)
		require.Equal(t, syscall.EAGAIN, sendPin(late))
		require.False(t, cluster.getRecord(late).IsPinned)
	})
}

func TestCommandThatReachesTheLeaderAfterItsDeadlineIsDropped(t *testing.T) {
	const delay = 400 * time.Millisecond
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		creator := cluster.connectClient("east")
		inodes := map[time.Duration]client.Inode{delay / 2: creator.makeDirectory("late"), 10 * delay: creator.makeDirectory("early")}
		require.NoError(t, cluster.Network.Delay("west>*", delay))
		for term, inode := range inodes {
			command := cluster.newPinCommand(inode)
			ctx, cancel := context.WithTimeout(t.Context(), term)
			_, err := cluster.Node("west").GetShards().GetReplica(volume.InodeID(inode).Shard()).ExecuteBefore(ctx, command, time.Now().Add(term))
			cancel()
			time.Sleep(4 * delay)
			require.Equal(t, term > delay, err == nil)
			require.Equal(t, term > delay, cluster.getRecord(inode).IsPinned)
		}
	})
}

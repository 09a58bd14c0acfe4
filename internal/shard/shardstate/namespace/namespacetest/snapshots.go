package namespacetest

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/node/snapshotcut"
	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/testing/fsmodel"
	"github.com/kivane/kivo/internal/volume"
)

// ExecuteSnapshotCommand is a snapshotcut.Executor.
func (v *Volume) ExecuteSnapshotCommand(
	_ context.Context, id volume.ShardID, command *metapb.SnapshotCommand,
) (result *metapb.SnapshotResult, err error) {
	ctx := &namespace.Context{Shard: id}
	v.applyEntry(ctx, func(store *countingWriter) {
		applied, errno := namespace.ApplySnapshotCommand(ctx, store, command.CloneVT())
		if result = applied; errno != 0 {
			err = errno
		}
	})
	return result, err
}

// GetSnapshotShards returns the volume as the control leader sees it.
func (v *Volume) GetSnapshotShards() snapshotcut.Shards {
	return snapshotcut.Shards{Count: len(v.shards), Execute: v.ExecuteSnapshotCommand}
}

// ExpireFreeze stands for the renewals that end the freeze of a shard.
func (v *Volume) ExpireFreeze(id volume.ShardID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for shard := v.shards[id]; shard.snapshots.IsFrozen(); {
		shard.snapshots.AgeFreeze(shard.store)
	}
}

// DeleteSnapshot returns once no shard has anything of the snapshot.
func (v *Volume) DeleteSnapshot(id *metapb.SnapshotID) {
	for shard := range volume.ShardID(len(v.shards)) {
		require.NoError(v.t, v.GetSnapshotShards().Delete(context.Background(), shard, id))
	}
}

// DescribeTree returns every inode that the root of a ready snapshot reaches. If id is nil, it reads the live rows, whatever is undecided.
func (v *Volume) DescribeTree(id *metapb.SnapshotID) map[uint64]fsmodel.Description {
	v.t.Helper()
	stores := make([]kv.Reader, len(v.shards))
	for shard := range stores {
		if stores[shard] = v.snapshot(volume.ShardID(shard)); id != nil {
			var err error
			stores[shard], err = namespace.OpenSnapshot(stores[shard], id)
			require.NoError(v.t, err)
		}
	}
	tree := map[uint64]fsmodel.Description{}
	for pending := []uint64{uint64(volume.RootInode)}; len(pending) > 0; pending = pending[1:] {
		inode := volume.InodeID(pending[0])
		description, err := v.describeInode(stores[inode.Shard()], inode, func(*metapb.DirectoryEntry) {})
		require.NoError(v.t, err, "inode %d of snapshot %v", inode, id)
		tree[pending[0]] = description
		for _, child := range description.Entries {
			pending = append(pending, child)
		}
	}
	return tree
}

// snapshotSource implements fsck.Source for one snapshot.
type snapshotSource struct {
	*Volume
	id *metapb.SnapshotID
}

func (source snapshotSource) ScanShard(_ context.Context, shard volume.ShardID, visit func(*fsckpb.Findings) error) error {
	return namespace.CheckSnapshot(source.snapshot(shard), source.id, shard, visit)
}

func (source snapshotSource) Probe(_ context.Context, request *fsckpb.ProbeRequest) (*fsckpb.ProbeResponse, error) {
	request.Snapshot = source.id
	return fsck.AnswerSnapshotProbe(source.snapshot(volume.ShardID(request.Shard)), request)
}

// CheckSnapshot runs fsck on a ready snapshot.
func (v *Volume) CheckSnapshot(id *metapb.SnapshotID) *fsck.Report {
	v.t.Helper()
	report, err := fsck.Check(context.Background(), snapshotSource{v, id}, fsck.Options{ShardCount: len(v.shards)})
	require.NoError(v.t, err)
	return report
}

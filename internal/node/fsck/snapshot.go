package fsck

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/transport"
)

// AnswerSnapshotProbe is AnswerProbe for a request that names a snapshot. It returns the errors of namespace.OpenSnapshot.
func AnswerSnapshotProbe(store kv.Reader, request *fsckpb.ProbeRequest) (*fsckpb.ProbeResponse, error) {
	view, err := namespace.OpenSnapshot(store, request.Snapshot)
	if err != nil {
		return nil, err
	}
	response := AnswerProbe(view, &fsckpb.ProbeRequest{Inodes: request.Inodes, Entries: request.Entries})
	response.IsChunkReferenced = AnswerProbe(store, &fsckpb.ProbeRequest{Chunks: request.Chunks}).IsChunkReferenced
	// No inode of a snapshot changes during a check, so every mismatch between shards is a problem.
	response.Index = math.MaxUint64
	return response, nil
}

// findSnapshot returns the ID of the ready snapshot with name.
func (source *remoteSource) findSnapshot(ctx context.Context, name string) (*metapb.SnapshotID, error) {
	var failures error
	for _, region := range source.regions {
		node := clustermap.GetControlNode(source.collector.ClusterMap.Get(), region)
		callCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		snapshots := controlpb.NewSnapshotsClient(source.collector.Pool.Get(node, transport.ClassMetadata))
		list, err := snapshots.ListSnapshots(callCtx, &controlpb.ListSnapshotsRequest{})
		cancel()
		if record := list.FindByName(name); record.IsReady() {
			return record.Id, nil
		} else if err == nil {
			return nil, fmt.Errorf("snapshot %q does not exist", name)
		}
		failures = errors.Join(failures, fmt.Errorf("list the snapshots on node %d: %w", node, err))
	}
	return nil, failures
}

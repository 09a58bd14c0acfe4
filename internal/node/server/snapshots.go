package server

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/shard/scope"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/snapshotread"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// retainedSizeInterval is the period at which a node sums up the space of snapshots, so that its status waits for no replica.
	retainedSizeInterval = time.Second
	// maxSnapshotCallRate is like maxControlCallRate. Each call is an entry of the control log.
	maxSnapshotCallRate = 100
)

func (node *Node) startSnapshots() error {
	controlpb.RegisterSnapshotsServer(node.Services.Allow(pki.RoleClient, pki.RoleAdmin), node.control.NewSnapshotServer())
	node.Services.LimitCallRate(controlpb.Snapshots_ServiceDesc.ServiceName, maxSnapshotCallRate)
	reads := &snapshotread.Server{ViewStored: node.viewStoredShard, ViewCurrent: node.inspection.ViewCurrent}
	metapb.RegisterSnapshotReadServer(node.Services.Allow(pki.RoleClient, pki.RoleAdmin),
		scope.SnapshotServer{SnapshotReadServer: reads, GetSigner: node.control.GetSigner})

	var retainedSize atomic.Uint64
	node.Go(func(ctx context.Context) error {
		for wait.Sleep(ctx, retainedSizeInterval) == nil {
			retainedSize.Store(node.sumRetainedSizes())
		}
		return nil
	})
	getSection := func(context.Context) *statuspb.Section {
		size := retainedSize.Load()
		section := &statuspb.Section{Summary: humanize.IBytes(size) + " retained", Values: map[string]int64{"retained_bytes": int64(size)}}
		node.control.DescribeSnapshots(section)
		return section
	}
	node.AddStatus("snapshots", getSection)
	factory := promauto.With(node.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kivo_snapshot_retained_bytes", Help: "File data and metadata of the node's shards that only snapshots need.",
	}, func() float64 { return float64(retainedSize.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kivo_snapshot_newest_timestamp_seconds", Help: "Unix time of the newest snapshot on the control leader, and otherwise 0.",
	}, func() float64 { return float64(getSection(node.ctx).Values["newest_unix_time"]) })
	return nil
}

func (node *Node) viewStoredShard(id volume.ShardID, read func(kv.Reader)) error {
	replica := node.shards.GetReplica(id)
	if replica == nil {
		return shard.ErrUnavailable
	}
	return replica.ViewStored(read)
}

func (node *Node) sumRetainedSizes() (size uint64) {
	for _, replica := range node.shards.GetReplicas() {
		// A replica without state stores nothing.
		_ = replica.ViewStored(func(store kv.Reader) { size += namespace.GetRetainedSize(store) })
	}
	return size
}

// executeSnapshotCommand is a snapshotcut.Executor.
func (node *Node) executeSnapshotCommand(
	ctx context.Context, id volume.ShardID, command *metapb.SnapshotCommand,
) (*metapb.SnapshotResult, error) {
	result, err := node.shards.Execute(ctx, id, &metapb.Command{Kind: &metapb.Command_Snapshot{Snapshot: command}})
	switch errno := syscall.Errno(result.GetErrno()); {
	case err != nil:
		return nil, err
	case errno == syscall.ESTALE:
		return nil, fmt.Errorf("the freeze of snapshot %d has ended", command.GetId().GetNumber())
	case errno != 0:
		return nil, fmt.Errorf("the shard refused the command: %w", errno)
	}
	return result.GetSnapshot(), nil
}

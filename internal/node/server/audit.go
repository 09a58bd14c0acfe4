package server

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

func (node *Node) startAudit(shards fsck.AuditedShards) {
	audit := &fsck.Audit{}
	node.chunks.WatchAbsentChunks(audit.AddSuspect)
	node.Go(func(ctx context.Context) error {
		audit.Run(ctx, auditSource{node}, shards, node.Config.Cluster.ShardCount, !node.hadChunkStore)
		return nil
	})
	promauto.With(node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kivo_chunk_missing", Help: "Lower bound of the chunks of files that have no reachable copy.",
	}, func() float64 { return float64(audit.GetLostCount()) })
	node.AddStatus("files", func(context.Context) *statuspb.Section {
		lostCount := audit.GetLostCount()
		section := &statuspb.Section{Summary: "no missing chunk found", Values: map[string]int64{"missing_chunks": int64(lostCount)}}
		if lostCount > 0 {
			section.Summary = fmt.Sprintf("%d missing chunks found", lostCount)
			section.Problems = []string{fmt.Sprintf("at least %d chunks of files have no reachable copy; `kivo fsck` lists them", lostCount)}
			section.CriticalRegions = uint32(volume.AllRegions)
		}
		return section
	})
}

// findIncompleteGroups reads the replicas in this node's region.
func (node *Node) findIncompleteGroups(ctx context.Context, groups map[uint32]volume.RegionSet) (map[uint32]bool, error) {
	var replicas []fsckpb.InspectionClient
	for _, shard := range node.ClusterMap.Get().Shards {
		replicas = append(replicas, fsckpb.NewInspectionClient(node.Pool.Get(volume.NodeID(shard.Nodes[node.Region]), transport.ClassMetadata)))
	}
	return fsck.FindIncompleteGroups(ctx, verifyingSource{auditSource{node}}, replicas, groups)
}

// auditSource implements fsck.ChunkSource.
type auditSource struct{ node *Node }

func (source auditSource) Probe(ctx context.Context, request *fsckpb.ProbeRequest) (*fsckpb.ProbeResponse, error) {
	return source.node.probeShard(ctx, request)
}

func (source auditSource) LocateChunks(ctx context.Context, chunks []*metapb.ChunkReference) ([]volume.RegionSet, error) {
	return source.node.chunks.LocateChunks(ctx, chunks)
}

// verifyingSource is an auditSource that counts a copy only if it matches its checksums. The scrub can take days to find damage.
type verifyingSource struct{ auditSource }

func (source verifyingSource) LocateChunks(ctx context.Context, chunks []*metapb.ChunkReference) ([]volume.RegionSet, error) {
	return source.node.chunks.VerifyChunks(ctx, chunks)
}

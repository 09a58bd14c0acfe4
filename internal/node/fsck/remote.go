package fsck

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/chunk/chunkclient"
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/node/health"
	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// probeTimeout is how long a replica has to answer before the next region's is asked.
const probeTimeout = 10 * time.Second

// mapRefreshInterval separates the fetches of the cluster map while chunks lack some of their copies.
const mapRefreshInterval = 15 * time.Second

// remoteSource reads each shard from the first of regions that answers.
type remoteSource struct {
	*chunkclient.Client
	collector    *health.Collector
	regions      []volume.Region
	mapRefreshes *rate.Limiter
	// snapshot is nil for the live volume.
	snapshot *metapb.SnapshotID
}

// CheckCluster runs Check with an administrator's endpoint. It reads the replicas in
// regionName or, if that is empty, in whichever regions can be reached.
func CheckCluster(ctx context.Context, endpoint transport.Endpoint, regionName string, skipsChunks bool) (*Report, error) {
	return CheckSnapshot(ctx, endpoint, "", regionName, skipsChunks)
}

// CheckSnapshot is CheckCluster for the tree of a snapshot, or for the live volume if snapshotName is empty.
func CheckSnapshot(ctx context.Context, endpoint transport.Endpoint, snapshotName, regionName string, skipsChunks bool) (*Report, error) {
	collector, err := health.NewCollector(endpoint)
	if err != nil {
		return nil, err
	}
	defer collector.Close()
	source := &remoteSource{collector: collector, mapRefreshes: rate.NewLimiter(rate.Every(mapRefreshInterval), 1)}
	if regionName != "" {
		region, err := endpoint.Cluster.FindRegion(regionName)
		if err != nil {
			return nil, err
		}
		source.regions = []volume.Region{region}
	}
	status := collector.GetStatus(ctx)
	for region, name := range endpoint.Cluster.Regions {
		if regionName == "" && slices.ContainsFunc(status.Nodes, func(node health.Node) bool { return node.Region == name && node.IsReachable }) {
			source.regions = append(source.regions, volume.Region(region))
		}
	}
	if len(source.regions) == 0 {
		return nil, errors.New("no node answers; `kivo status` shows why")
	}
	if snapshotName != "" {
		if source.snapshot, err = source.findSnapshot(ctx, snapshotName); err != nil {
			return nil, err
		}
	}
	source.Client = chunkclient.New(chunkclient.Config{Region: source.regions[0], ClusterMap: collector.ClusterMap.Get, Pool: collector.Pool, Logger: slog.Default()})
	defer source.Close()
	return Check(ctx, source, Options{ShardCount: endpoint.Cluster.ShardCount, SkipsChunks: skipsChunks})
}

// LocateChunks repeats its requests if a copy is missing and the cluster map has changed.
// A group that has moved since the map was fetched leaves no copy on its former node.
func (source *remoteSource) LocateChunks(ctx context.Context, chunks []*metapb.ChunkReference) ([]volume.RegionSet, error) {
	for {
		clusterMap := source.collector.ClusterMap.Get()
		copies, err := source.Client.LocateChunks(ctx, chunks)
		if err != nil || !slices.ContainsFunc(copies, func(regions volume.RegionSet) bool { return regions != volume.AllRegions }) {
			return copies, err
		}
		// A poll waits for every node that is down, so only a suspected loss always takes one.
		if slices.Contains(copies, 0) || source.mapRefreshes.Allow() {
			source.collector.GetStatus(ctx)
		}
		if source.collector.ClusterMap.Get() == clusterMap {
			return copies, nil
		}
	}
}

// probeAnyReplica also returns the client of the replica that answered.
func (source *remoteSource) probeAnyReplica(ctx context.Context, request *fsckpb.ProbeRequest) (*fsckpb.ProbeResponse, fsckpb.InspectionClient, error) {
	var failures error
	request.Snapshot = source.snapshot
	for _, region := range source.regions {
		node := clustermap.GetShardNode(source.collector.ClusterMap.Get(), volume.ShardID(request.Shard), region)
		client := fsckpb.NewInspectionClient(source.collector.Pool.Get(node, transport.ClassMetadata))
		probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		response, err := client.Probe(probeCtx, request)
		cancel()
		if err == nil {
			return response, client, nil
		}
		failures = errors.Join(failures, fmt.Errorf("node %d: %w", node, err))
	}
	return nil, nil, failures
}

func (source *remoteSource) Probe(ctx context.Context, request *fsckpb.ProbeRequest) (*fsckpb.ProbeResponse, error) {
	response, _, err := source.probeAnyReplica(ctx, request)
	return response, err
}

func (source *remoteSource) ScanShard(ctx context.Context, shard volume.ShardID, visit func(*fsckpb.Findings) error) error {
	_, client, err := source.probeAnyReplica(ctx, &fsckpb.ProbeRequest{Shard: uint32(shard)})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := client.ScanShard(ctx, &fsckpb.ScanRequest{Shard: uint32(shard), Snapshot: source.snapshot})
	for err == nil {
		var findings *fsckpb.Findings
		if findings, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = visit(findings)
		}
	}
	return err
}

package chunkclient

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// healthLifetime is the age from which the view is refreshed if a node's digest differs, or for Capacity.
	healthLifetime = 500 * time.Millisecond
	// idleHealthLifetime bounds the age of an unused view, because an upload is slow to leave the group that it has chosen.
	idleHealthLifetime = 10 * time.Second
)

// healthView is what a nearby node last reported about all nodes.
type healthView struct {
	nodes        map[volume.NodeID]*chunkpb.NodeHealth
	digest       uint64
	fetchTime    time.Time
	isRefreshing bool
	// choices is derived from the view and the links, and is reset when they change.
	choices groupChoices
}

// fetchHealth asks node for its view, and adopts it unless a node of the client's region can provide one.
func (client *Client) fetchHealth(ctx context.Context, node volume.NodeID) error {
	ctx, cancel := context.WithTimeoutCause(ctx, client.getProbeTimeout(node), errProbeTimeout)
	defer cancel()
	health, err := chunkpb.NewChunksClient(client.config.Pool.Get(node, transport.ClassHeartbeat)).GetHealth(ctx, &chunkpb.HealthRequest{})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, cmp.Or(context.Cause(ctx), err))
	}
	nodes := make(map[volume.NodeID]*chunkpb.NodeHealth, len(health.Nodes))
	for _, nodeHealth := range health.Nodes {
		nodes[volume.NodeID(nodeHealth.Node)] = nodeHealth
	}
	isLocal := client.isLocal(clustermap.GetNode(client.config.ClusterMap(), node))
	client.mu.Lock()
	defer client.mu.Unlock()
	if view := &client.mu.health; isLocal || time.Since(view.fetchTime) >= healthLifetime {
		if health.Digest != view.digest {
			view.choices = groupChoices{}
		}
		view.nodes, view.digest, view.fetchTime = nodes, health.Digest, time.Now()
		client.isNearlyFull.Store(isEveryGroupFull(client.config.ClusterMap(), nodes))
	}
	return nil
}

// IsNearlyFull reports whether every group was last known to have a node that asks for no more chunks. It does not block.
func (client *Client) IsNearlyFull() bool { return client.isNearlyFull.Load() }

// listStorageNodes returns the nodes that have a placement group. No upload can use the space of the others.
func listStorageNodes(clusterMap *clusterpb.ClusterMap) []*clusterpb.Node {
	isAssigned := make(map[uint32]bool, len(clusterMap.Nodes))
	for _, placement := range clusterMap.PlacementGroups {
		for _, node := range placement.Nodes {
			isAssigned[node] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(clusterMap.Nodes), func(node *clusterpb.Node) bool { return !isAssigned[node.Id] })
}

func isWorking(health *chunkpb.NodeHealth) bool {
	return health.GetIsReachable() && health.GetReport().GetCapacity() > 0 && !health.GetReport().GetIsDiskHung()
}

// isFull reports whether a working node asks for no more chunks. One that has just restarted has no weight either, whatever its free space.
func isFull(health *chunkpb.NodeHealth) bool {
	report := health.GetReport()
	return isWorking(health) && report.GetWeight() == 0 && report.GetFree() <= report.GetCapacity()/2
}

// isEveryGroupFull reports whether each group has a full node, in whichever region, or a region has no other working nodes.
func isEveryGroupFull(clusterMap *clusterpb.ClusterMap, nodes map[volume.NodeID]*chunkpb.NodeHealth) bool {
	return hasFullRegion(clusterMap, nodes) || !slices.ContainsFunc(clusterMap.PlacementGroups, func(group *clusterpb.Placement) bool {
		return !slices.ContainsFunc(group.Nodes, func(node uint32) bool { return isFull(nodes[volume.NodeID(node)]) })
	})
}

// hasFullRegion reports whether all working nodes of some region are full. Every group has a node in each region.
func hasFullRegion(clusterMap *clusterpb.ClusterMap, nodes map[volume.NodeID]*chunkpb.NodeHealth) bool {
	var hasFullNode, hasSpace [volume.RegionCount]bool
	for _, node := range listStorageNodes(clusterMap) {
		if health := nodes[volume.NodeID(node.Id)]; isWorking(health) {
			hasFullNode[node.Region], hasSpace[node.Region] = hasFullNode[node.Region] || isFull(health), hasSpace[node.Region] || !isFull(health)
		}
	}
	for region := range hasFullNode {
		if hasFullNode[region] && !hasSpace[region] {
			return true
		}
	}
	return false
}

// checkDigest refreshes the view if the node that sent results has another.
func (client *Client) checkDigest(results *chunkpb.TransferResults) {
	client.mu.Lock()
	defer client.mu.Unlock()
	if results.HealthDigest != client.mu.health.digest {
		client.refreshStaleHealthLocked(healthLifetime)
	}
}

func (client *Client) isLocal(node *clusterpb.Node) bool {
	return node != nil && volume.Region(node.Region) == client.config.Region
}

// refreshHealth asks the nodes of a random group, nearest first, until one answers.
func (client *Client) refreshHealth(ctx context.Context) (err error) {
	groups := client.config.ClusterMap().PlacementGroups
	for _, node := range client.orderNodes(chunk.ParsePlacement(groups[rand.N(len(groups))])) {
		err = client.callNode(ctx, node, func(ctx context.Context) error { return client.fetchHealth(ctx, node) })
		if err == nil {
			break
		}
	}
	return err
}

// refreshStaleHealthLocked starts a refresh in the background if the view is older than lifetime.
func (client *Client) refreshStaleHealthLocked(lifetime time.Duration) {
	view := &client.mu.health
	if view.isRefreshing || time.Since(view.fetchTime) < lifetime {
		return
	}
	view.isRefreshing = client.startWorkerLocked(func() {
		if client.refreshHealth(client.ctx) != nil {
			_ = wait.Sleep(client.ctx, probeInterval) // Bounds the rate of failing refreshes.
		}
		client.mu.Lock()
		defer client.mu.Unlock()
		view.isRefreshing = false
	})
}

func (client *Client) runHealthRefreshes() {
	for isOpen := true; isOpen; isOpen = wait.Sleep(client.ctx, idleHealthLifetime/2+rand.N(idleHealthLifetime/2)) == nil {
		client.mu.Lock()
		client.refreshStaleHealthLocked(healthLifetime)
		client.mu.Unlock()
	}
}

// orderNodes returns the node of the client's region, then the others by round-trip time. Nodes that are slow or down come last.
func (client *Client) orderNodes(placement chunk.Placement) []volume.NodeID {
	nodes := placement.Nodes[:]
	nodes[0], nodes[client.config.Region] = nodes[client.config.Region], nodes[0]
	client.mu.Lock()
	defer client.mu.Unlock()
	getRoundTrip := func(node volume.NodeID) int64 {
		if health := client.mu.health.nodes[node]; health.GetIsReachable() {
			return health.RoundTripNanoseconds
		}
		return math.MaxInt64
	}
	slices.SortStableFunc(nodes[1:], func(left, right volume.NodeID) int { return cmp.Compare(getRoundTrip(left), getRoundTrip(right)) })
	sortLast(nodes, client.isImpairedLocked)
	return nodes
}

// sortLast moves the nodes for which isLast holds to the end, and keeps the order otherwise.
func sortLast(nodes []volume.NodeID, isLast func(volume.NodeID) bool) {
	getRank := func(node volume.NodeID) int {
		if isLast(node) {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(nodes, func(left, right volume.NodeID) int { return getRank(left) - getRank(right) })
}

// Capacity is the size of the volume's file data, counted once rather than per copy.
type Capacity struct {
	TotalBytes uint64
	FreeBytes  uint64
}

// Capacity returns the sizes of the region with the least free space, as of about a second ago. FreeBytes omits what no upload can use.
func (client *Client) Capacity(ctx context.Context) (Capacity, error) {
	client.mu.Lock()
	isFresh := time.Since(client.mu.health.fetchTime) < healthLifetime
	client.mu.Unlock()
	if !isFresh {
		if err := client.retry(ctx, readTimeout, client.refreshHealth); err != nil {
			return Capacity{}, err
		}
	}
	var regions [volume.RegionCount]Capacity
	clusterMap := client.config.ClusterMap()
	client.mu.Lock()
	defer client.mu.Unlock()
	for _, node := range listStorageNodes(clusterMap) {
		report := client.mu.health.nodes[volume.NodeID(node.Id)].GetReport()
		regions[node.Region].TotalBytes += report.GetCapacity()
		regions[node.Region].FreeBytes += report.GetFree()
	}
	var least Capacity
	for _, region := range regions {
		if region.TotalBytes > 0 && (least.TotalBytes == 0 || region.FreeBytes < least.FreeBytes) {
			least = region
		}
	}
	least.FreeBytes = min(least.FreeBytes, computeUsableBytes(clusterMap, client.mu.health.nodes))
	return least, nil
}

// computeUsableBytes returns an upper bound of the bytes that still fit. A node can store
// no more than its partners in each other region together, unless one of those has no report.
func computeUsableBytes(clusterMap *clusterpb.ClusterMap, nodes map[volume.NodeID]*chunkpb.NodeHealth) uint64 {
	partners := make(map[uint32][]uint32) // Includes the node itself, which is the only one of its region.
	for _, group := range clusterMap.PlacementGroups {
		for _, node := range group.Nodes {
			partners[node] = append(partners[node], group.Nodes...)
		}
	}
	const unknownFreeBytes = 1 << 53 // The sum over clustermap.MaxNodeCount nodes does not overflow.
	getRegion := func(node uint32) uint32 { return clustermap.GetNode(clusterMap, volume.NodeID(node)).Region }
	var regionBytes [volume.RegionCount]uint64
	for node, others := range partners {
		var partnerBytes [volume.RegionCount]uint64
		slices.Sort(others)
		for _, other := range slices.Compact(others) {
			freeBytes := uint64(unknownFreeBytes)
			if report := nodes[volume.NodeID(other)].GetReport(); report.GetCapacity() > 0 {
				freeBytes = report.Free
			}
			partnerBytes[getRegion(other)] += freeBytes
		}
		regionBytes[getRegion(node)] += slices.Min(partnerBytes[:])
	}
	return slices.Min(regionBytes[:])
}

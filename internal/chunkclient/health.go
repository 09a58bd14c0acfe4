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
	"github.com/kivane/kivo/internal/clustermap"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
	"github.com/kivane/kivo/internal/wait"
)

const (
	// healthLifetime is the age at which a use of the health view refreshes it.
	healthLifetime = time.Second
	// idleHealthLifetime bounds the age of an unused view, because an upload cannot leave the group that it has chosen.
	idleHealthLifetime = 10 * time.Second
)

// healthView is what a nearby node last reported about all nodes.
type healthView struct {
	nodes        map[volume.NodeID]*chunkpb.NodeHealth
	fetchTime    time.Time
	isRefreshing bool
	// bestGroups has the groups of bestGroupsMap with the least penalty, or is nil.
	bestGroups    []chunk.GroupID
	bestGroupsMap *clusterpb.ClusterMap
}

// fetchHealth asks node for its view, and adopts it unless a node of the client's region can provide one.
func (client *Client) fetchHealth(ctx context.Context, node volume.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	health, err := chunkpb.NewChunksClient(client.config.Pool.Get(node, transport.ClassHeartbeat)).GetHealth(ctx, &chunkpb.HealthRequest{})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	nodes := make(map[volume.NodeID]*chunkpb.NodeHealth, len(health.Nodes))
	for _, nodeHealth := range health.Nodes {
		nodes[volume.NodeID(nodeHealth.Node)] = nodeHealth
	}
	isLocal := client.isLocal(clustermap.GetNode(client.config.ClusterMap(), node))
	client.mu.Lock()
	defer client.mu.Unlock()
	if view := &client.mu.health; isLocal || time.Since(view.fetchTime) >= healthLifetime {
		view.nodes, view.fetchTime, view.bestGroups = nodes, time.Now(), nil
	}
	return nil
}

// expireHealth makes the next use of the view refresh it, after an answer that contradicts it.
func (client *Client) expireHealth() {
	client.mu.Lock()
	defer client.mu.Unlock()
	client.mu.health.fetchTime = time.Time{}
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
	for isOpen := true; isOpen; isOpen = wait.Sleep(client.ctx, idleHealthLifetime/2) == nil {
		client.mu.Lock()
		client.refreshStaleHealthLocked(idleHealthLifetime / 2)
		client.mu.Unlock()
	}
}

// orderNodes returns the node of the client's region, then the others by round-trip time.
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
	return nodes
}

// Penalties of a group, in increasing order of harm to an upload.
const (
	penaltyLeavingNode  = 1
	penaltyRemoteDown   = 4
	penaltyLocalDown    = 8
	penaltyFullNode     = 16
	penaltyTwoNodesDown = 64
)

// A node counts as full below this many free bytes, or below a sixteenth of a small capacity.
const minHealthyFreeBytes = 16 * volume.MaxChunkSize

// chooseGroup returns a random group among those with the least penalty.
func (client *Client) chooseGroup() chunk.GroupID {
	clusterMap := client.config.ClusterMap()
	client.mu.Lock()
	defer client.mu.Unlock()
	client.refreshStaleHealthLocked(healthLifetime)
	view := &client.mu.health
	if view.bestGroups == nil || view.bestGroupsMap != clusterMap {
		view.bestGroupsMap = clusterMap
		leastPenalty := math.MaxInt
		for group, placement := range clusterMap.PlacementGroups {
			penalty := client.computePenaltyLocked(clusterMap, chunk.GroupID(group), chunk.ParsePlacement(placement))
			if penalty < leastPenalty {
				leastPenalty, view.bestGroups = penalty, nil
			}
			if penalty == leastPenalty {
				view.bestGroups = append(view.bestGroups, chunk.GroupID(group))
			}
		}
	}
	return view.bestGroups[rand.N(len(view.bestGroups))]
}

// canAcknowledge reports whether a node is known to acknowledge uploads to group, which it has had since sinceVersion.
func canAcknowledge(health *chunkpb.NodeHealth, group chunk.GroupID, sinceVersion uint64) bool {
	readiness := health.GetReadiness()
	return health.GetIsReachable() && sinceVersion <= readiness.GetMapVersion() && !slices.Contains(readiness.GetUnreadyGroups(), uint32(group))
}

func (client *Client) computePenaltyLocked(clusterMap *clusterpb.ClusterMap, group chunk.GroupID, placement chunk.Placement) (penalty int) {
	downCount := 0
	for region, id := range placement.Nodes {
		node, health := clustermap.GetNode(clusterMap, id), client.mu.health.nodes[id]
		switch {
		case client.isDownLocked(id) || !canAcknowledge(health, group, placement.SinceVersions[region]):
			downCount++
			if client.isLocal(node) {
				penalty += penaltyLocalDown
			} else {
				penalty += penaltyRemoteDown
			}
		case health.GetUsage() != nil && health.Usage.Free < min(minHealthyFreeBytes, health.Usage.Capacity/16):
			penalty += penaltyFullNode
		case node.GetState() != clusterpb.NodeState_NODE_STATE_ACTIVE:
			penalty += penaltyLeavingNode
		}
	}
	if downCount > 1 {
		penalty += penaltyTwoNodesDown
	}
	return penalty
}

// Capacity is the size of the volume's file data, counted once rather than per copy.
type Capacity struct {
	TotalBytes uint64
	FreeBytes  uint64
}

// Capacity returns the sizes of the region with the least free space, as of about a second ago.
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
	for _, node := range clusterMap.Nodes {
		if node.State == clusterpb.NodeState_NODE_STATE_ACTIVE || node.State == clusterpb.NodeState_NODE_STATE_DRAINING {
			usage := client.mu.health.nodes[volume.NodeID(node.Id)].GetUsage()
			regions[node.Region].TotalBytes += usage.GetCapacity()
			regions[node.Region].FreeBytes += usage.GetFree()
		}
	}
	var least Capacity
	for _, region := range regions {
		if region.TotalBytes > 0 && (least.TotalBytes == 0 || region.FreeBytes < least.FreeBytes) {
			least = region
		}
	}
	return least, nil
}

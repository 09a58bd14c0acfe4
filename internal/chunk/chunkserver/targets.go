package chunkserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunklink"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// A node whose backlog of a size class exceeds lagFactor times the budget for
// uploads is skipped if two others remain. At maxLagFactor it is skipped regardless.
const (
	lagFactor    = 2
	maxLagFactor = 3
)

// A peer whose backlog is older than maxPacingDelay, or whose disk is hung, is degraded, and no longer sets the pace of uploads.
const (
	maxPacingDelay = 4 * time.Second
	pacingInterval = 10 * time.Millisecond
)

// checkStartup refuses an upload to group while the store's first handshakes are under way, so that the client uses another region at once.
// The upload would wait for the control log and for new connections, and fail when a handshake replaces a link.
func (transfers *transferHandler) checkStartup(group chunk.GroupID) error {
	if time.Since(transfers.startTime) >= peerGrace {
		return nil
	}
	current, err := transfers.view.getReadiness(group)
	if err == nil && !current.canAcknowledge {
		return fmt.Errorf("%w: node %d is starting, and has not completed the handshake with the peers of group %d", chunk.ErrUnavailable, transfers.config.Node, group)
	}
	return err
}

// waitForPeers slows medium and bulk uploads to the pace of the third copy. Otherwise an overload
// would leave it to repair, whose backlog would grow without bound. A small upload never waits.
func (transfers *transferHandler) waitForPeers(ctx context.Context, reference chunk.Reference, header *chunkpb.TransferHeader) error {
	class := chunk.GetSizeClass(reference.Size)
	if class == chunk.Small {
		return nil
	}
	plan, err := transfers.listTargets(reference, header)
	isBehind := func(target copyTarget) bool {
		return target.link != nil && !target.isDiskHung &&
			target.link.GetBacklogSize(class) >= budgetSizes[class] && target.link.GetDelay(class) < maxPacingDelay
	}
	for start := time.Now(); err == nil && slices.ContainsFunc(plan.targets, isBehind) && time.Since(start) < maxPacingDelay; {
		err = wait.Sleep(ctx, pacingInterval)
	}
	return err
}

// copyTarget is a node that is sent a copy of an upload.
type copyTarget struct {
	node volume.NodeID
	// link is nil for this node.
	link        *chunklink.Link
	linkCtx     context.Context
	backlogSize int
	isDiskHung  bool
}

type copyPlan struct {
	placementVersion uint64
	targets          []copyTarget
}

// planCopies returns the nodes of the group that are reachable. It leaves out one that has fallen behind,
// be it this node's own disk; repair then brings it the chunk. It fails if the upload
// cannot succeed, or cannot get three copies for lack of space.
func (transfers *transferHandler) planCopies(reference chunk.Reference, header *chunkpb.TransferHeader) (copyPlan, error) {
	plan, err := transfers.listTargets(reference, header)
	if err != nil {
		return copyPlan{}, err
	}
	class := chunk.GetSizeClass(reference.Size)
	for index := range plan.targets {
		if target := &plan.targets[index]; target.link != nil {
			target.backlogSize = target.link.GetBacklogSize(class)
		} else {
			target.backlogSize = transfers.store.GetBacklogSize(class)
		}
	}
	slices.SortFunc(plan.targets, func(left, right copyTarget) int { return cmp.Compare(left.backlogSize, right.backlogSize) })
	for len(plan.targets) >= acknowledgementCount {
		last, factor := len(plan.targets)-1, lagFactor
		if last < acknowledgementCount {
			factor = maxLagFactor
		}
		if plan.targets[last].backlogSize < factor*budgetSizes[class] {
			return plan, nil
		}
		plan.targets = plan.targets[:last]
		transfers.metrics.skippedForwards.Inc()
	}
	return copyPlan{}, fmt.Errorf("%w: node %d reaches fewer than %d regions of group %d that keep up",
		chunk.ErrUnavailable, transfers.config.Node, acknowledgementCount, reference.Group)
}

func (transfers *transferHandler) listTargets(reference chunk.Reference, header *chunkpb.TransferHeader) (copyPlan, error) {
	transfers.view.mu.Lock()
	defer transfers.view.mu.Unlock()
	group, err := transfers.view.groups.getGroup(reference.Group)
	if err != nil {
		return copyPlan{}, err
	}
	self := transfers.config.Node
	if !group.placement.IsAssigned(self) {
		return copyPlan{}, fmt.Errorf("%w: node %d is not assigned to group %d", chunk.ErrUnavailable, self, group.id)
	}
	if transfers.reporter.newUnsafeGroupFilterLocked()(transfers.config.ClusterMap.Get().PlacementGroups[group.id]) {
		return copyPlan{}, fmt.Errorf("%w: the two working nodes of group %d share no shard, and a safe group exists", chunk.ErrUnavailable, group.id)
	}
	plan := copyPlan{placementVersion: group.placement.Version(), targets: make([]copyTarget, 0, volume.RegionCount)}
	for _, node := range group.placement.Nodes {
		var freeBytes, capacity uint64
		target := copyTarget{node: node, linkCtx: transfers.ctx}
		switch peer := transfers.view.peers.byID[node]; {
		case node == self:
			usage := transfers.store.GetUsage()
			target.isDiskHung, freeBytes, capacity = transfers.isHung(anyAccess), uint64(usage.FreeBytes), uint64(usage.LiveBytes+usage.FreeBytes)
		case peer == nil || !peer.isDirect():
			continue
		default:
			target.link, target.linkCtx, target.isDiskHung, freeBytes = peer.puts, peer.linkCtx, peer.report.GetIsDiskHung(), peer.getFreeBytes()
			capacity = peer.report.GetCapacity()
		}
		plan.targets = append(plan.targets, target)
		// A hung store can free nothing.
		if freeBytes < getRequiredFreeBytes(reference, header, capacity) && !target.isDiskHung {
			return copyPlan{}, fmt.Errorf("%w: node %d has %d bytes free, and %v has %d", chunk.ErrNoSpace, node, freeBytes, reference.ID, reference.Size)
		}
	}
	return plan, nil
}

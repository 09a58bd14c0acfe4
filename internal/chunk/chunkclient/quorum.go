package chunkclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/process/wait"
)

// quorumCheckInterval is how often an unfinished upload checks whether its group has a quorum and space.
const quorumCheckInterval = 3 * time.Second

var errGroupUnusable = fmt.Errorf("%w: the chunk's placement group has no quorum or no space", ErrUnavailable)

// watchQuorum cancels ctx once its upload should leave group.
func (client *Client) watchQuorum(ctx context.Context, group chunk.GroupID, cancel context.CancelCauseFunc) {
	for !client.shouldLeaveGroup(group) {
		if wait.Sleep(ctx, quorumCheckInterval) != nil {
			return
		}
	}
	cancel(errGroupUnusable)
}

// waitForOtherGroup reports whether an upload for which group had no space should continue in another one.
// While one has space, it waits up to quorumCheckInterval for the view to show that group is full, so that it is not chosen again.
func (client *Client) waitForOtherGroup(ctx context.Context, group chunk.GroupID) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumCheckInterval)
	defer cancel()
	for !client.shouldLeaveGroup(group) {
		if !client.hasSpaceOnOtherNodes(group) || wait.Sleep(ctx, healthLifetime/2) != nil {
			return errors.Is(context.Cause(ctx), errGroupUnusable)
		}
	}
	return true
}

// hasSpaceOnOtherNodes reports whether a group with a quorum and space differs from group in some node.
func (client *Client) hasSpaceOnOtherNodes(group chunk.GroupID) bool {
	clusterMap := client.config.ClusterMap()
	client.mu.Lock()
	defer client.mu.Unlock()
	for index, other := range clusterMap.PlacementGroups {
		if slices.Equal(other.Nodes, clusterMap.PlacementGroups[group].Nodes) {
			continue
		}
		if penalty, _ := client.rateGroupLocked(clusterMap, chunk.GroupID(index), chunk.ParsePlacement(other)); penalty < penaltyFullNode {
			return true
		}
	}
	return false
}

// shouldLeaveGroup reports whether group has no quorum or a full node, while chooseGroup would return one with a quorum and space.
func (client *Client) shouldLeaveGroup(group chunk.GroupID) bool {
	clusterMap := client.config.ClusterMap()
	client.mu.Lock()
	defer client.mu.Unlock()
	client.refreshStaleHealthLocked(healthLifetime)
	getPenalty := func(group chunk.GroupID) int {
		penalty, _ := client.rateGroupLocked(clusterMap, group, chunk.ParsePlacement(clusterMap.PlacementGroups[group]))
		return penalty
	}
	if getPenalty(group) < penaltyFullNode {
		return false
	}
	client.mu.health.choices = client.listChoicesLocked(clusterMap)
	return getPenalty(client.mu.health.choices.drawGroup()) < penaltyFullNode
}

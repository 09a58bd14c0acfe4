package chunkclient

import (
	"context"
	"fmt"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/process/wait"
)

// quorumCheckInterval is how often an unfinished upload checks whether its group has a quorum.
const quorumCheckInterval = 3 * time.Second

var errNoQuorum = fmt.Errorf("%w: the chunk's placement group has no quorum", ErrUnavailable)

// watchQuorum cancels ctx once its upload should leave group.
func (client *Client) watchQuorum(ctx context.Context, group chunk.GroupID, cancel context.CancelCauseFunc) {
	for !client.shouldLeaveGroup(group) {
		if wait.Sleep(ctx, quorumCheckInterval) != nil {
			return
		}
	}
	cancel(errNoQuorum)
}

// shouldLeaveGroup reports whether group has no quorum, while chooseGroup would return one with a quorum and space.
func (client *Client) shouldLeaveGroup(group chunk.GroupID) bool {
	clusterMap := client.config.ClusterMap()
	client.mu.Lock()
	defer client.mu.Unlock()
	client.refreshStaleHealthLocked(healthLifetime)
	getPenalty := func(group chunk.GroupID) int {
		penalty, _ := client.rateGroupLocked(clusterMap, group, chunk.ParsePlacement(clusterMap.PlacementGroups[group]))
		return penalty
	}
	if getPenalty(group) < penaltyNoQuorum {
		return false
	}
	client.mu.health.choices = client.listChoicesLocked(clusterMap)
	return getPenalty(client.mu.health.choices.drawGroup()) < penaltyFullNode
}

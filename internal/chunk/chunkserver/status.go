package chunkserver

import (
	"context"
	"time"

	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// catchUpTimeout bounds how long GetStatus waits for the peers' logs.
	catchUpTimeout = 2 * time.Second
	// With a larger backlog, in bytes, GetStatus does not wait.
	maxCurrentBacklog = 1 << 30
)

// Status describes a node's chunk store.
type Status struct {
	chunkstore.Usage
	ChunkCount int64
	// GroupBytes holds the size of the stored chunks of each group, by its ID.
	GroupBytes []uint64
	// DamagedCount counts the chunks of assigned groups that wait for an intact copy.
	DamagedCount int64
	// AssignedGroupCount includes the next two.
	AssignedGroupCount int
	// RefillingGroupCount counts the groups that may lack chunks that this region acknowledged.
	RefillingGroupCount int
	// LaggingGroupCount counts the other groups that may lack a chunk that another region has.
	LaggingGroupCount int
	// RelayedGroupCount counts those lagging groups that lack a direct link to one node and are current with the other.
	// They lack no acknowledged chunk unless that other node does, because each is in two regions.
	RelayedGroupCount int
	// LeftoverGroupCount counts the groups that have moved away and whose chunks are still kept.
	LeftoverGroupCount int
	// BacklogBytes estimates what repair has yet to copy, and RepairEstimate how long that takes.
	BacklogBytes   int64
	RepairEstimate time.Duration
	// Weight and QueueDelay are those of the node's report to writers.
	Weight     int64
	QueueDelay time.Duration
}

// GetStatus rereads the peers' logs. If it reports no refilling or lagging
// group and no damage, the store has every chunk of its groups that another region stored before the call.
func (server *Server) GetStatus(ctx context.Context) (Status, error) {
	return useDisk(server, anyAccess, func(replica *replica) (Status, error) {
		replica.view.adoptTopology() // A group that has just been assigned must count as refilling.
		start := time.Now()
		ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		replica.view.mu.Lock()
		replica.view.peers.wakeAll()
		replica.view.mu.Unlock()
		for {
			replica.view.mu.Lock()
			status, progressSignal := replica.getStatusLocked(start), replica.view.progressSignal
			isFinal := status.RefillingGroupCount+status.LaggingGroupCount == status.RelayedGroupCount ||
				status.BacklogBytes > maxCurrentBacklog || !replica.canBecomeCurrentLocked()
			replica.view.mu.Unlock()
			if isFinal || !waitForSignal(ctx, progressSignal, catchUpTimeout) {
				// A refill that is reported as finished must stay so after a power loss.
				return status, replica.store.Sync()
			}
		}
	})
}

// GetRecentStatus does not wait. It counts a group as lagging if it has not been current for a few seconds.
func (server *Server) GetRecentStatus() (Status, error) {
	return useReplica(server, func(replica *replica) (Status, error) {
		replica.view.adoptTopology()
		replica.view.mu.Lock()
		defer replica.view.mu.Unlock()
		return replica.getStatusLocked(time.Now().Add(-5 * pullInterval)), nil
	})
}

// canBecomeCurrentLocked is false if a group lacks the direct links that it needs: both to refill, and otherwise one.
func (replica *replica) canBecomeCurrentLocked() bool {
	for _, group := range replica.view.groups.byID {
		sourceCount := len(replica.listDirectSourcesLocked(group))
		if group.placement.IsAssigned(replica.config.Node) && (sourceCount == 0 || sourceCount == 1 && !group.canDeny) {
			return false
		}
	}
	return true
}

func (replica *replica) listDirectSourcesLocked(group *groupState) (sources []volume.NodeID) {
	for _, node := range group.placement.Nodes {
		if peer := replica.view.peers.byID[node]; peer != nil && peer.isDirect() {
			sources = append(sources, node)
		}
	}
	return sources
}

func (replica *replica) getStatusLocked(currentSince time.Time) Status {
	self := replica.config.Node
	status := Status{Usage: replica.store.GetUsage(), Weight: int64(replica.reporter.getReportLocked().Weight), QueueDelay: replica.reporter.load.delay}
	for _, group := range replica.view.groups.byID {
		summary := replica.store.GetGroupSummary(group.id)
		status.ChunkCount += summary.ChunkCount
		status.GroupBytes = append(status.GroupBytes, uint64(summary.DataBytes))
		if !group.placement.IsAssigned(self) {
			if summary.ChunkCount > 0 {
				status.LeftoverGroupCount++
			}
			continue
		}
		isCurrent := group.isDrainedSince(self, currentSince)
		status.AssignedGroupCount++
		status.DamagedCount += summary.DamagedCount
		if !group.canDeny {
			status.RefillingGroupCount++
		} else if !isCurrent {
			status.LaggingGroupCount++
			if sources := replica.listDirectSourcesLocked(group); len(sources) == 1 && group.getSource(sources[0]).isDrainedSince(currentSince) {
				status.RelayedGroupCount++
			}
		}
		var largestSize int64
		for _, source := range group.sources {
			largestSize = max(largestSize, source.storedBytes)
		}
		if !isCurrent {
			status.BacklogBytes += max(largestSize-summary.DataBytes, 0)
		}
	}
	// The limiter's initial burst raises the average above the limit, which bounds the rest of the repair.
	// Below 1% of the limit, repair has only just started or is blocked.
	rateLimit := float64(replica.repairLimiter.Limit())
	if repairRate := min(replica.repairer.rate.getRate(), rateLimit); repairRate*100 > rateLimit {
		status.RepairEstimate = time.Duration(float64(status.BacklogBytes) / repairRate * float64(time.Second))
	}
	return status
}

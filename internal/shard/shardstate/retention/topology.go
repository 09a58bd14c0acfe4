package retention

import (
	"time"

	"github.com/kivane/kivo/internal/volume"
)

// Topology is what the delays of reads and writes in one shard follow from.
type Topology struct {
	RoundTrips volume.RoundTrips
	Leader     volume.Region
}

// GetCommitDelay returns the time in which an entry of region commits there. An ordered read takes as long.
func (topology *Topology) GetCommitDelay(region volume.Region) time.Duration {
	links := &topology.RoundTrips[region]
	if region != topology.Leader {
		return links[topology.Leader]
	}
	return min(links[(region+1)%volume.RegionCount], links[(region+2)%volume.RegionCount])
}

// GetAddedDelay returns the time by which holder delays a write of writer that also waits for otherHolders.
// The confirmation overlaps commitCount consecutive commits of the writer.
func (topology *Topology) GetAddedDelay(writer, holder volume.Region, otherHolders volume.RegionSet, commitCount int) time.Duration {
	without := time.Duration(commitCount) * topology.GetCommitDelay(writer)
	for other := range otherHolders.All() {
		without = max(without, topology.getConfirmationDelay(writer, other))
	}
	return max(0, topology.getConfirmationDelay(writer, holder)-without)
}

// getConfirmationDelay returns the length of the path from writer through the leader to holder, and back to writer.
func (topology *Topology) getConfirmationDelay(writer, holder volume.Region) time.Duration {
	links := &topology.RoundTrips
	return (links[writer][topology.Leader] + links[topology.Leader][holder] + links[holder][writer]) / 2
}

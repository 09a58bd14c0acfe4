package ownership

import (
	"slices"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

const (
	// BucketDuration is the resolution of traffic counts, and the interval of the policy.
	BucketDuration = 500 * time.Millisecond
	// historyLength is the number of buckets that are remembered.
	historyLength = 64
	// maxNodeCount bounds the inodes with traffic. Past it, writes count only toward known ancestors.
	maxNodeCount = 64 << 10
)

// Counts is a number of writes per region.
type Counts [volume.RegionCount]int32

func (counts *Counts) add(other Counts, sign int32) {
	for region := range counts {
		counts[region] += sign * other[region]
	}
}

// GetTotal returns the writes of all regions.
func (counts *Counts) GetTotal() int32 { return counts[0] + counts[1] + counts[2] }

// getTop returns the region with the most writes.
func (counts *Counts) getTop() volume.Region {
	return volume.Region(slices.Index(counts[:], slices.Max(counts[:])))
}

// hasShare reports whether region made at least percent of the writes, and at least one.
func (counts *Counts) hasShare(region volume.Region, percent int64) bool {
	return counts[region] > 0 && int64(counts[region])*100 >= int64(counts.GetTotal())*percent
}

// trafficHistory holds the complete buckets, newest first.
type trafficHistory [historyLength]Counts

func (series *trafficHistory) sum(start, end int) (total Counts) {
	for _, counts := range series[start:end] {
		total.add(counts, 1)
	}
	return total
}

type sample struct {
	bucket int64
	counts Counts
}

// node is an inode with recent writes in its subtree.
type node struct {
	inode volume.InodeID
	// parent is 0 at the top of the shard.
	parent volume.InodeID
	// isForeign marks a subtree in another shard, which reports its writes here and moves by its own shard's decision.
	isForeign bool
	// samples count the writes in the whole subtree, oldest first.
	samples []sample
	// moveCount is the number of recent moves. It shrinks while no other region dominates.
	moveCount int
	// mixedCount is the number of consecutive evaluations that found no dominant region.
	mixedCount                       int
	moveBucket, lastContentionBucket int64
}

// Traffic counts the recent writes of each region per subtree, in sliding windows.
// Unlike a decaying average, a window forgets thousands of writes as fast as a few.
type Traffic struct {
	nodes map[volume.InodeID]*node
	// candidates holds the nodes that the policy examines. Most nodes are files with
	// a write or two, and visiting them all would stop the shard for milliseconds.
	candidates map[volume.InodeID]*node
	// written lists the nodes with a sample in each remembered bucket, at the bucket's number modulo its length.
	written [historyLength + 1][]*node
	// bucket is the number of the bucket that is being filled.
	bucket int64
}

// NewTraffic returns counts with no writes.
func NewTraffic() *Traffic {
	return &Traffic{nodes: map[volume.InodeID]*node{}, candidates: map[volume.InodeID]*node{}}
}

// Record counts writes to the first inode of chain, which continues with its ancestors in this shard.
func (traffic *Traffic) Record(chain []volume.InodeID, counts Counts) {
	var parent volume.InodeID
	for _, inode := range slices.Backward(chain) {
		current := traffic.nodes[inode]
		if current == nil {
			if len(traffic.nodes) >= maxNodeCount {
				return
			}
			current = &node{inode: inode, isForeign: inode.Shard() != chain[len(chain)-1].Shard()}
			traffic.nodes[inode] = current
		}
		if count := len(current.samples); count == 0 || current.samples[count-1].bucket != traffic.bucket {
			current.samples = append(current.samples, sample{bucket: traffic.bucket})
			*traffic.getWritten(traffic.bucket) = append(*traffic.getWritten(traffic.bucket), current)
		}
		current.samples[len(current.samples)-1].counts.add(counts, 1)
		current.parent, parent = parent, inode
	}
}

func (traffic *Traffic) getWritten(bucket int64) *[]*node {
	return &traffic.written[bucket%int64(len(traffic.written))]
}

// Advance completes the current bucket and forgets the oldest.
func (traffic *Traffic) Advance(records *Records) {
	completed := *traffic.getWritten(traffic.bucket)
	traffic.bucket++
	for _, current := range completed {
		if total := traffic.getRecent(current, historyLength); total.GetTotal() >= minWriteCount || current.parent == 0 || records.Get(current.inode) != nil {
			traffic.candidates[current.inode] = current
		}
	}
	expired := traffic.getWritten(traffic.bucket)
	for _, current := range *expired {
		if current.samples = current.samples[1:]; len(current.samples) == 0 {
			delete(traffic.nodes, current.inode)
			delete(traffic.candidates, current.inode)
		}
	}
	*expired = nil
}

// GetRates returns the writes per second below inode in the base window, indexed by region.
func (traffic *Traffic) GetRates(inode volume.InodeID) []float64 {
	rates := make([]float64, volume.RegionCount)
	for region, count := range traffic.getRecent(traffic.nodes[inode], baseWindow) {
		rates[region] = float64(count) / (baseWindow * BucketDuration).Seconds()
	}
	return rates
}

// GetBusiest returns up to count inodes with the most recent writes, not counting those in busy descendants.
func (traffic *Traffic) GetBusiest(count int) []volume.InodeID {
	totals := map[volume.InodeID]int32{}
	for inode, current := range traffic.candidates {
		if recent := traffic.getRecent(current, baseWindow); recent.GetTotal() >= minWriteCount {
			totals[inode] += recent.GetTotal()
			totals[current.parent] -= recent.GetTotal()
		}
	}
	var inodes []volume.InodeID
	for inode, total := range totals {
		if total >= minWriteCount && !traffic.nodes[inode].isForeign {
			inodes = append(inodes, inode)
		}
	}
	slices.SortFunc(inodes, func(left, right volume.InodeID) int { return int(totals[right] - totals[left]) })
	return inodes[:min(count, len(inodes))]
}

// getRecent sums the last bucketCount complete buckets of current, which may be nil.
func (traffic *Traffic) getRecent(current *node, bucketCount int64) (total Counts) {
	if current == nil {
		return total
	}
	for _, recent := range slices.Backward(current.samples) {
		if recent.bucket < traffic.bucket-bucketCount {
			break
		}
		if recent.bucket < traffic.bucket {
			total.add(recent.counts, 1)
		}
	}
	return total
}

func (traffic *Traffic) addHistory(series *trafficHistory, current *node, sign int32) {
	for _, recent := range current.samples {
		if age := traffic.bucket - 1 - recent.bucket; age >= 0 {
			series[age].add(recent.counts, sign)
		}
	}
}

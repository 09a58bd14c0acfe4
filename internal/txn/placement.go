package txn

import (
	"context"
	"math/rand/v2"
	"regexp"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

// A directory in its parent's shard shares the parent's leases and ownership
// record, and renames between the two need no intents. So a new directory stays
// there unless that shard is well above the mean in size, or the directory looks
// like one bucket of many. Buckets are often created before they are filled,
// when sizes say nothing yet, and an inode never changes shard.
const (
	// pinnedSiblingCount subdirectories stay unless they are dates, which keeps tmp, new and cur together.
	pinnedSiblingCount = 3
	// A directory is a bucket if it has wideSiblingCount siblings, or its name is a date or a hash.
	wideSiblingCount = 16
	// A shard is oversized above oversizeFactor times the mean inode count, plus oversizeMargin.
	oversizeFactor = 1.25
	oversizeMargin = 1024

	usageRefreshInterval = 250 * time.Millisecond
	usageTimeout         = 5 * time.Second
)

var (
	// dateName matches a year, month or day. These have too few siblings to spread if some had to stay.
	dateName = regexp.MustCompile(`^[0-9]{2,4}$`)
	// hashName matches a level of a hashed tree.
	hashName = regexp.MustCompile(`^[0-9a-fA-F]{1,2}$`)
)

// placer chooses the shards of new directories.
type placer struct {
	backend Backend

	mu struct {
		sync.Mutex
		// inodeCounts has the last known size of each shard.
		inodeCounts []uint64
		// pendingCounts has the mkdirs in progress for each parent, which its link count may not show yet.
		pendingCounts map[volume.InodeID]int
		// lastShard rotates, so that one client spreads directories evenly.
		lastShard    int
		isRefreshing bool
		refreshTime  time.Time
	}
}

func newPlacer(backend Backend, shardCount int) *placer {
	p := &placer{backend: backend}
	p.mu.inodeCounts = make([]uint64, shardCount)
	p.mu.pendingCounts = map[volume.InodeID]int{}
	p.mu.lastShard = rand.IntN(shardCount)
	return p
}

// startMkdir returns the number of other mkdirs in progress in parent. finishMkdir must follow.
func (p *placer) startMkdir(parent volume.InodeID) (otherCount int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.pendingCounts[parent]++
	return p.mu.pendingCounts[parent] - 1
}

func (p *placer) finishMkdir(parent volume.InodeID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mu.pendingCounts[parent]--; p.mu.pendingCounts[parent] == 0 {
		delete(p.mu.pendingCounts, parent)
	}
}

func (p *placer) chooseShard(name Name, siblingCount int) volume.ShardID {
	parentShard := name.Directory.Shard()
	isDate := dateName.MatchString(name.Name)
	if siblingCount < pinnedSiblingCount && !isDate {
		return parentShard
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	counts := p.mu.inodeCounts
	var mean float64
	for _, count := range counts {
		mean += float64(count) / float64(len(counts))
	}
	isBucket := isDate || siblingCount >= wideSiblingCount || hashName.MatchString(name.Name)
	limit := oversizeFactor*mean + oversizeMargin
	if !isBucket {
		if float64(counts[parentShard]) <= limit {
			return parentShard
		}
		limit = mean
	}
	for range counts {
		p.mu.lastShard = (p.mu.lastShard + 1) % len(counts)
		shard, count := volume.ShardID(p.mu.lastShard), float64(counts[p.mu.lastShard])
		// The parent's shard has the first siblings already, so it takes a turn only if it is well below the mean.
		if count <= limit && (shard != parentShard || count*oversizeFactor < mean) {
			return shard
		}
	}
	return parentShard
}

// claimRefresh reports whether the sizes are old. The caller must then call refreshUsage.
func (p *placer) claimRefresh() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mu.isRefreshing || time.Since(p.mu.refreshTime) < usageRefreshInterval {
		return false
	}
	p.mu.isRefreshing = true
	return true
}

// refreshUsage keeps the last known size of a shard that does not answer.
func (p *placer) refreshUsage(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for shard := range p.mu.inodeCounts {
		requests.Go(func() {
			if usage, err := p.backend.GetUsage(ctx, volume.ShardID(shard)); err == nil {
				p.mu.Lock()
				defer p.mu.Unlock()
				p.mu.inodeCounts[shard] = usage.GetInodeCount()
			}
		})
	}
	requests.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.isRefreshing, p.mu.refreshTime = false, time.Now()
}

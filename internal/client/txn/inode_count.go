package txn

import (
	"context"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

const (
	// inodeCountLifetime is how long the count of a shard is reused.
	inodeCountLifetime = 5 * time.Second
	// inodeCountWaitTimeout is how long after its start a request delays callers. A shard without a quorum must not block statfs.
	inodeCountWaitTimeout = time.Second
)

// inodeCounts caches the inode count of each shard.
type inodeCounts struct {
	mu     sync.Mutex
	shards []shardInodeCount
}

type shardInodeCount struct {
	count uint64
	// requestTime is the start of the last request. answered is closed at its end, and nil afterwards.
	requestTime time.Time
	answered    chan struct{}
}

// CountInodes returns the number of inodes in all shards, as of a few seconds ago.
// A shard that does not answer contributes its last known count, which is 0 at first.
func (c *Coordinator) CountInodes(ctx context.Context) (total uint64) {
	for _, shard := range c.requestOldInodeCounts() {
		if shard.answered != nil {
			select {
			case <-shard.answered:
			case <-time.After(time.Until(shard.requestTime.Add(inodeCountWaitTimeout))):
			case <-ctx.Done():
			}
		}
	}
	c.inodeCounts.mu.Lock()
	defer c.inodeCounts.mu.Unlock()
	for _, shard := range c.inodeCounts.shards {
		total += shard.count
	}
	return total
}

// requestOldInodeCounts returns a copy of the cache after it has started the requests. Each shard has at most one.
func (c *Coordinator) requestOldInodeCounts() (shards []shardInodeCount) {
	counts := &c.inodeCounts
	counts.mu.Lock()
	defer counts.mu.Unlock()
	for index := range counts.shards {
		shard := &counts.shards[index]
		if shard.answered == nil && time.Since(shard.requestTime) > inodeCountLifetime {
			shard.requestTime, shard.answered = time.Now(), make(chan struct{})
			c.background.Go(func() {
				usage, err := c.backend.GetUsage(c.ctx, volume.ShardID(index))
				counts.mu.Lock()
				defer counts.mu.Unlock()
				if err == nil {
					shard.count = usage.GetInodeCount()
				}
				close(shard.answered)
				shard.answered = nil
			})
		}
		shards = append(shards, *shard)
	}
	return shards
}

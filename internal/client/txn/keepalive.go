package txn

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

const keepAliveInterval = volume.RecoveryAge / 4

// keepAliveTable lists the transactions whose intents recovery should leave to this client.
type keepAliveTable struct {
	mu        sync.Mutex
	entries   []keepAliveEntry
	isRunning bool
}

type keepAliveEntry struct {
	isEnded func() bool
	number  uint64
	shards  []volume.ShardID
}

// keepAlive defers the recovery of the intents of id in shards until ctx ends.
func (c *Coordinator) keepAlive(ctx context.Context, id *metapb.TransactionID, shards ...volume.ShardID) {
	table := &c.keepAlives
	table.mu.Lock()
	defer table.mu.Unlock()
	table.entries = append(table.entries, keepAliveEntry{func() bool { return ctx.Err() != nil }, id.Number, shards})
	if !table.isRunning {
		table.isRunning = true
		c.background.Go(c.sendKeepAlives)
	}
}

// sendKeepAlives does not wait for results, so that the shards see the same interval whatever the delay.
func (c *Coordinator) sendKeepAlives() {
	for wait.Sleep(c.ctx, keepAliveInterval) == nil {
		numbers := c.keepAlives.listNumbers()
		if len(numbers) == 0 {
			return
		}
		for _, shard := range slices.Sorted(maps.Keys(numbers)) {
			operation := &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_KeepAlive{KeepAlive: &metapb.KeepAlive{Numbers: numbers[shard]}}}
			c.backend.Submit(shard, operation, func(*metapb.NamespaceResult, error) {})
		}
	}
}

// listNumbers drops the ended entries. If none remains, its caller must stop.
func (table *keepAliveTable) listNumbers() map[volume.ShardID][]uint64 {
	table.mu.Lock()
	defer table.mu.Unlock()
	table.entries = slices.DeleteFunc(table.entries, func(entry keepAliveEntry) bool { return entry.isEnded() })
	table.isRunning = len(table.entries) > 0
	numbers := map[volume.ShardID][]uint64{}
	for _, entry := range table.entries {
		for _, shard := range entry.shards {
			numbers[shard] = append(numbers[shard], entry.number)
		}
	}
	return numbers
}

package verify

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/tools/bench"
	"github.com/kivane/kivo/internal/tools/verify/check"
)

// CountRetentions returns how often the nodes with these metrics endpoints retain and return subtrees during run.
// It samples their counters, so it misses up to a second before each node's failure and before the end.
func CountRetentions(ctx context.Context, metricsURLs []string, run func()) *check.RetentionCounts {
	const maxDuration = 365 * 24 * time.Hour
	ctx, cancel := context.WithCancel(ctx)
	growths := make([]bench.Counters, len(metricsURLs))
	var samplers sync.WaitGroup
	for index, url := range metricsURLs {
		samplers.Go(func() {
			var err error
			if growths[index], err = bench.MeasureNodeCounters(ctx, url, time.Now(), time.Now().Add(maxDuration)); err != nil {
				slog.Warn("not counting a node's retained leases", "error", err)
			}
		})
	}
	run()
	cancel()
	samplers.Wait()
	counts := &check.RetentionCounts{}
	for _, growth := range growths {
		counts.RetainedCount += int(growth["kivo_shard_retained_subtrees_total"])
		counts.ReturnedCount += int(growth["kivo_shard_returned_subtrees_total"])
	}
	return counts
}

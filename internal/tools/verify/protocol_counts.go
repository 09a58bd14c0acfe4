package verify

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/tools/bench"
	"github.com/kivane/kivo/internal/tools/verify/check"
)

// ProtocolCounts shows which parts of the protocol a run has reached.
type ProtocolCounts struct {
	Retentions          check.RetentionCounts
	AcceptedCreateCount int
}

// CountProtocolEvents returns the counts of the nodes with these metrics endpoints during run.
// It samples their counters, so it misses up to a second before each node's failure and before the end.
func CountProtocolEvents(ctx context.Context, metricsURLs []string, run func()) *ProtocolCounts {
	const maxDuration = 365 * 24 * time.Hour
	ctx, cancel := context.WithCancel(ctx)
	growths := make([]bench.Counters, len(metricsURLs))
	var samplers sync.WaitGroup
	for index, url := range metricsURLs {
		samplers.Go(func() {
			var err error
			if growths[index], err = bench.MeasureNodeCounters(ctx, url, time.Now(), time.Now().Add(maxDuration)); err != nil {
				slog.Warn("not counting a node's retained leases and accepted creates", "error", err)
			}
		})
	}
	run()
	cancel()
	samplers.Wait()
	counts := &ProtocolCounts{}
	for _, growth := range growths {
		counts.Retentions.RetainedCount += int(growth["kivo_shard_retained_subtrees_total"])
		counts.AcceptedCreateCount += int(growth["kivo_shard_accepted_creates_total"] + growth["kivo_shard_overlapped_creates_total"])
		counts.Retentions.ReturnedCount += int(growth["kivo_shard_returned_subtrees_total"])
	}
	return counts
}

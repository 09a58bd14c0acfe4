package chunkserver

import (
	"context"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/chunk"
)

// arrivalTable tracks the chunks that are being received, so that repair does
// not fetch them again and readers need not go to another region.
type arrivalTable struct {
	mu       sync.Mutex
	arrivals map[chunk.ID]chan struct{}
}

// begin registers an arrival and returns the function that ends it. If one is
// in progress already, it returns the channel that is closed at its end instead.
func (table *arrivalTable) begin(id chunk.ID) (end func(), earlier <-chan struct{}) {
	table.mu.Lock()
	defer table.mu.Unlock()
	if earlier := table.arrivals[id]; earlier != nil {
		return func() {}, earlier
	}
	if table.arrivals == nil {
		table.arrivals = map[chunk.ID]chan struct{}{}
	}
	done := make(chan struct{})
	table.arrivals[id] = done
	return func() {
		table.mu.Lock()
		defer table.mu.Unlock()
		delete(table.arrivals, id)
		close(done)
	}, nil
}

// wait returns when no arrival of id is in progress, or after timeout.
func (table *arrivalTable) wait(ctx context.Context, id chunk.ID, timeout time.Duration) {
	table.mu.Lock()
	done := table.arrivals[id]
	table.mu.Unlock()
	if done != nil {
		waitForSignal(ctx, done, timeout)
	}
}

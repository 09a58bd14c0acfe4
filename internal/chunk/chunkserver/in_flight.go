package chunkserver

import (
	"context"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/chunk"
)

// inFlightChunks tracks the chunks that are being received, so that repair does
// not fetch them again and readers need not go to another region.
type inFlightChunks struct {
	mu       sync.Mutex
	inFlight map[chunk.ID]chan struct{}
}

// begin registers an arrival and returns the function that ends it. If one is
// in progress already, it returns the channel that is closed at its end instead.
func (table *inFlightChunks) begin(id chunk.ID) (end func(), earlier <-chan struct{}) {
	table.mu.Lock()
	defer table.mu.Unlock()
	if earlier := table.inFlight[id]; earlier != nil {
		return func() {}, earlier
	}
	if table.inFlight == nil {
		table.inFlight = map[chunk.ID]chan struct{}{}
	}
	done := make(chan struct{})
	table.inFlight[id] = done
	return func() {
		table.mu.Lock()
		defer table.mu.Unlock()
		delete(table.inFlight, id)
		close(done)
	}, nil
}

// wait returns when no arrival of id is in progress, or after timeout.
func (table *inFlightChunks) wait(ctx context.Context, id chunk.ID, timeout time.Duration) {
	table.mu.Lock()
	done := table.inFlight[id]
	table.mu.Unlock()
	if done != nil {
		waitForSignal(ctx, done, timeout)
	}
}

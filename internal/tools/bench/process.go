package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// reportInterval bounds the samples that are lost when a process is killed.
const reportInterval = 250 * time.Millisecond

// A client process reads an assignment, connects, and writes an empty batch. It then reads a window, and
// writes batches and reads announcements until its input has ended and its requests have.
type assignment struct {
	Config *Config
	Name   string
	// Targets holds one target per client, all in one region.
	Targets []Target
}

func (a assignment) getClientName(index int) string { return fmt.Sprintf("%s-%d", a.Name, index) }

// announcement names images that other processes have saved.
type announcement struct{ Images []string }

type sample struct {
	Operation operation
	// Due is counted from the start of the warm-up.
	Due, Latency time.Duration
	ByteCount    int64
}

type failure struct {
	Message       string
	IsWrongAnswer bool
}

func newFailure(err error) failure {
	return failure{Message: err.Error(), IsWrongAnswer: errors.Is(err, errWrongAnswer)}
}

type batch struct {
	Samples     []sample
	Receipts    []receipt
	Failures    []failure
	Images      []string
	MissedCount int
}

// reporter collects the next batch.
type reporter struct {
	mu      sync.Mutex
	pending batch
}

func (r *reporter) update(change func(*batch)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.pending)
}

func (r *reporter) addSample(s sample) { r.update(func(b *batch) { b.Samples = append(b.Samples, s) }) }
func (r *reporter) addReceipt(s receipt) {
	r.update(func(b *batch) { b.Receipts = append(b.Receipts, s) })
}
func (r *reporter) addImage(name string) {
	r.update(func(b *batch) { b.Images = append(b.Images, name) })
}
func (r *reporter) addMissedRequest() { r.update(func(b *batch) { b.MissedCount++ }) }

func (r *reporter) addFailure(err error) {
	r.update(func(b *batch) { b.Failures = append(b.Failures, newFailure(err)) })
}

func (r *reporter) takeBatch() (taken batch) {
	r.update(func(b *batch) { taken, *b = *b, batch{} })
	return taken
}

// RunClientProcess is the body of a client process. input and output connect it to the coordinator.
func RunClientProcess(ctx context.Context, input io.Reader, output io.Writer) error {
	decoder, encoder := gob.NewDecoder(input), gob.NewEncoder(output)
	var assigned assignment
	if err := decoder.Decode(&assigned); err != nil {
		return fmt.Errorf("reading the assignment: %w", err)
	}
	collector, images := &reporter{}, &imageList{}
	clients := make([]*loadClient, len(assigned.Targets))
	var group errgroup.Group
	for index, target := range assigned.Targets {
		group.Go(func() (err error) {
			clients[index], err = newLoadClient(ctx, assigned.Config, assigned.getClientName(index), target, collector, images)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var period window
	if err := errors.Join(encoder.Encode(batch{}), decoder.Decode(&period)); err != nil {
		return fmt.Errorf("waiting for the start: %w", err)
	}
	// Decoded times have no monotonic reading. With one, a step of the wall clock changes no latency.
	now := time.Now()
	period = window{RunStart: now.Add(period.RunStart.Sub(now)), End: now.Add(period.End.Sub(now))}

	issuing, stopIssuing := context.WithCancel(ctx)
	defer stopIssuing()
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for received := (announcement{}); decoder.Decode(&received) == nil; received = (announcement{}) {
			for _, name := range received.Images {
				images.addImage(name)
			}
		}
		// After the end of the window, a client that is behind must still issue the requests that were due.
		if time.Now().Before(period.End.Add(-reportInterval)) {
			stopIssuing()
		}
	}()
	threads := newThreadPolicy(assigned)
	for _, client := range clients {
		group.Go(func() error { return client.offerLoad(issuing, period, threads, stopped) })
	}
	finished := make(chan error, 1)
	go func() { finished <- group.Wait() }()
	for ticks := time.Tick(reportInterval); ; {
		select {
		case err := <-finished:
			return errors.Join(err, encoder.Encode(collector.takeBatch()))
		case <-ticks:
			if err := encoder.Encode(collector.takeBatch()); err != nil {
				return err
			}
		}
	}
}

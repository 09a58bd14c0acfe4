package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// workerPool runs the requests of one client in the order of their due times, at most maxWorkerCount at once.
// A free worker takes the next request and sleeps until it is due, so a request costs one wake-up and no handoff.
type workerPool struct {
	maxWorkerCount int
	// drawArrival returns the requests in the order of their due times, and then nil. Calls are serialized.
	drawArrival func() *request
	newTimer    func() (arrivalTimer, error)

	workers errgroup.Group

	mu          sync.Mutex
	nextArrival *request
	// followUps are the requests of runLater, sorted by due time.
	followUps                    []*request
	workerCount, busyWorkerCount int
}

// run returns when all requests have ended, or when ctx and the requests in progress have.
func (p *workerPool) run(ctx context.Context) error {
	p.nextArrival, p.workerCount = p.drawArrival(), 1
	p.workers.Go(func() error { return p.runWorker(ctx) })
	return p.workers.Wait()
}

func (p *workerPool) runWorker(ctx context.Context) error {
	timer, err := p.newTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	for next := p.takeRequest(false); next != nil; next = p.takeRequest(true) {
		if err := timer.waitUntil(next.due); err != nil || ctx.Err() != nil {
			return err
		}
		if p.markWorkerBusy() {
			p.workers.Go(func() error { return p.runWorker(ctx) })
		}
		if next.isMissed = time.Since(next.window.End) > drainTimeout; next.isMissed {
			next.reporter.addMissedRequest()
		}
		next.pool = p
		next.run(next)
	}
	return nil
}

// markWorkerBusy reports whether the caller must start another worker, because none is left to wait for the next request.
func (p *workerPool) markWorkerBusy() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.busyWorkerCount++; p.busyWorkerCount < p.workerCount || p.workerCount == p.maxWorkerCount {
		return false
	}
	p.workerCount++
	return true
}

// takeRequest returns the earliest request that no worker has. After nil, the caller must exit.
func (p *workerPool) takeRequest(wasBusy bool) (next *request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if wasBusy {
		p.busyWorkerCount--
	}
	switch next = p.nextArrival; {
	case len(p.followUps) > 0 && (next == nil || p.followUps[0].due.Before(next.due)):
		next, p.followUps = p.followUps[0], p.followUps[1:]
	case next != nil:
		p.nextArrival = p.drawArrival()
	default:
		p.workerCount--
	}
	return next
}

// addFollowUp is called by a busy worker, which therefore takes the request unless an earlier one is waiting.
func (p *workerPool) addFollowUp(added *request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	index, _ := slices.BinarySearchFunc(p.followUps, added.due, func(queued *request, due time.Time) int { return queued.due.Compare(due) })
	p.followUps = slices.Insert(p.followUps, index, added)
}

package client

import (
	"context"
	"sync"

	"github.com/kivane/kivo/internal/volume"
)

// maxFirstPageRequestCount bounds a client's requests for the first page of one directory. Further listings share the next request,
// so the consumers that pile up behind a slow spool add no load. Two overlapping listings, which are common, wait for nothing.
const maxFirstPageRequestCount = 2

type flightKey struct {
	directory      volume.InodeID
	withAttributes bool
}

// firstPageFlights lets listings share a request that is sent after all of them have started. The zero value is ready.
type firstPageFlights struct {
	mu     sync.Mutex
	queues map[flightKey]*flightQueue
}

type flightQueue struct {
	// slots has one element for each request in progress.
	slots chan struct{}
	// next has not been sent. It is nil if no listing has joined it.
	next      *firstPageFlight
	userCount int
}

type firstPageFlight struct {
	done chan struct{}
	// page is nil if the request has failed, which may be for the context of its sender.
	page *fetchedPage
}

// fetchShared returns the result of a call of fetch, or of another listing's, that began after this call.
func (flights *firstPageFlights) fetchShared(ctx context.Context, key flightKey, fetch func() (*fetchedPage, error)) (*fetchedPage, error) {
	queue := flights.enterQueue(key)
	defer flights.leaveQueue(key, queue)
	for {
		flight := flights.joinFlight(queue)
		select {
		case queue.slots <- struct{}{}:
			if flights.takeFlight(queue, flight) {
				page, err := fetch()
				flight.page = page
				close(flight.done)
				<-queue.slots
				return page, err
			}
			<-queue.slots
		case <-flight.done:
		case <-ctx.Done():
		}
		select {
		case <-flight.done:
			if flight.page != nil {
				return flight.page, nil
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (flights *firstPageFlights) enterQueue(key flightKey) *flightQueue {
	flights.mu.Lock()
	defer flights.mu.Unlock()
	if flights.queues == nil {
		flights.queues = map[flightKey]*flightQueue{}
	}
	if flights.queues[key] == nil {
		flights.queues[key] = &flightQueue{slots: make(chan struct{}, maxFirstPageRequestCount)}
	}
	flights.queues[key].userCount++
	return flights.queues[key]
}

func (flights *firstPageFlights) leaveQueue(key flightKey, queue *flightQueue) {
	flights.mu.Lock()
	defer flights.mu.Unlock()
	if queue.userCount--; queue.userCount == 0 {
		delete(flights.queues, key)
	}
}

func (flights *firstPageFlights) joinFlight(queue *flightQueue) *firstPageFlight {
	flights.mu.Lock()
	defer flights.mu.Unlock()
	if queue.next == nil {
		queue.next = &firstPageFlight{done: make(chan struct{})}
	}
	return queue.next
}

// takeFlight reports whether the caller must send flight. No listing can join it afterwards.
func (flights *firstPageFlights) takeFlight(queue *flightQueue, flight *firstPageFlight) bool {
	flights.mu.Lock()
	defer flights.mu.Unlock()
	if queue.next != flight {
		return false
	}
	queue.next = nil
	return true
}

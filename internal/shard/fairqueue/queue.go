// Package fairqueue is a bounded queue that gives each client an equal share of the work. It is not safe for concurrent use.
package fairqueue

// Load is a number of items, and their bytes.
type Load struct{ Count, Size int }

// IsBelow reports whether both numbers are below those of limit.
func (load Load) IsBelow(limit Load) bool { return load.Count < limit.Count && load.Size < limit.Size }

// Add changes the load by count items of size bytes in all.
func (load *Load) Add(count, size int) { load.Count, load.Size = load.Count+count, load.Size+size }

// reservedLoad is what each client may queue although the queue is full, so that no other client can get it refused.
var reservedLoad = Load{Count: 32, Size: 64 << 10}

// Queue serves its flows by deficit round robin.
type Queue[T any] struct {
	limit   Load
	quantum int
	load    Load
	// turns lists the flows that have items, each once.
	turns []*Flow[T]
}

// Flow holds one client's items of one Queue, in order. The zero Flow is empty.
type Flow[T any] struct {
	items []item[T]
	load  Load
	// credit is the work that the flow has been allotted and has not used.
	credit int
}

// Len returns the number of items.
func (flow *Flow[T]) Len() int { return len(flow.items) }

type item[T any] struct {
	value      T
	size, work int
}

// New returns a queue that is full at limit. A flow is allotted quantum per turn, which should be the work of the smallest item.
func New[T any](limit Load, quantum int) Queue[T] { return Queue[T]{limit: limit, quantum: quantum} }

// IsEmpty reports whether no flow has an item.
func (queue *Queue[T]) IsEmpty() bool { return queue.load.Count == 0 }

// Push adds value to flow, and reports whether there was room. size is the bytes that it holds, and work what it will cost.
func (queue *Queue[T]) Push(flow *Flow[T], value T, size, work int) bool {
	if !queue.load.IsBelow(queue.limit) && !flow.load.IsBelow(reservedLoad) {
		return false
	}
	queue.PushUnbounded(flow, value, size, work)
	return true
}

// PushUnbounded is Push for an item that must not be refused. The caller bounds the number of those.
func (queue *Queue[T]) PushUnbounded(flow *Flow[T], value T, size, work int) {
	if len(flow.items) == 0 {
		queue.turns = append(queue.turns, flow)
	}
	flow.items = append(flow.items, item[T]{value, size, work})
	flow.load.Add(1, size)
	queue.load.Add(1, size)
}

// Pop removes the oldest item of the next flow that has enough credit for it.
func (queue *Queue[T]) Pop() (value T, isFound bool) {
	for !isFound && len(queue.turns) > 0 {
		flow := queue.turns[0]
		queue.turns[0], queue.turns = nil, queue.turns[1:]
		oldest := flow.items[0]
		if flow.credit += queue.quantum; flow.credit >= oldest.work || len(queue.turns) == 0 {
			value, isFound = oldest.value, true
			flow.items[0], flow.items, flow.credit = item[T]{}, flow.items[1:], max(0, flow.credit-oldest.work)
			flow.load.Add(-1, -oldest.size)
			queue.load.Add(-1, -oldest.size)
		}
		if len(flow.items) > 0 {
			queue.turns = append(queue.turns, flow)
		} else {
			*flow = Flow[T]{}
		}
	}
	return value, isFound
}

// Package workers bounds the goroutines of recursive work.
package workers

import (
	"sync"
	"sync/atomic"
)

// Pool has an element for each goroutine in progress.
type Pool chan struct{}

// NewPool returns a pool of at most workerCount goroutines.
func NewPool(workerCount int) Pool { return make(Pool, workerCount) }

// Group is a set of tasks that is awaited together.
type Group struct {
	pool    Pool
	running sync.WaitGroup
	err     atomic.Pointer[error]
}

// NewGroup returns an empty group.
func (pool Pool) NewGroup() *Group { return &Group{pool: pool} }

// Run calls task in a new goroutine if the pool has room, and otherwise in the caller's. Nothing waits for
// the pool, so tasks may run tasks. After a task of the group has failed, it does nothing.
func (group *Group) Run(task func() error) {
	if group.GetError() != nil {
		return
	}
	runTask := func() {
		if err := task(); err != nil {
			group.err.CompareAndSwap(nil, &err)
		}
	}
	select {
	case group.pool <- struct{}{}:
		group.running.Go(func() {
			defer func() { <-group.pool }()
			runTask()
		})
	default:
		runTask()
	}
}

// GetError returns the first error of a task so far.
func (group *Group) GetError() error {
	if err := group.err.Load(); err != nil {
		return *err
	}
	return nil
}

// Wait returns the first error once all tasks have ended.
func (group *Group) Wait() error {
	group.running.Wait()
	return group.GetError()
}

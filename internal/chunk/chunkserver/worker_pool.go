package chunkserver

import (
	"context"
	"sync"
	"sync/atomic"
)

// maxIdleWorkerCount bounds the goroutines of a workerPool that wait for a job.
const maxIdleWorkerCount = 8

// workerPool starts each job at once, on an idle goroutine if it has one. A new goroutine would
// grow its stack several times on the way to the disk and the socket, which costs more than a cached read.
type workerPool struct {
	// The end of ctx ends the idle goroutines.
	ctx        context.Context
	goroutines *sync.WaitGroup
	jobs       chan func()
	idleCount  atomic.Int32
}

func newWorkerPool(ctx context.Context, goroutines *sync.WaitGroup) *workerPool {
	return &workerPool{ctx: ctx, goroutines: goroutines, jobs: make(chan func())}
}

// startJob does not block. Its caller must count in goroutines.
func (pool *workerPool) startJob(job func()) {
	select {
	case pool.jobs <- job:
	default:
		pool.goroutines.Go(func() {
			for next := job; next != nil; next = pool.waitForJob() {
				next()
			}
		})
	}
}

// waitForJob returns nil if the goroutine should end.
func (pool *workerPool) waitForJob() func() {
	defer pool.idleCount.Add(-1)
	if pool.idleCount.Add(1) > maxIdleWorkerCount {
		return nil
	}
	select {
	case job := <-pool.jobs:
		return job
	case <-pool.ctx.Done():
		return nil
	}
}

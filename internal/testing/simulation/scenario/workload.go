package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/simulation/virtual"
)

const (
	// recoveryTimeout is the time of promise 5. It bounds how long after the last fault a call may wait or fail.
	recoveryTimeout = 30 * time.Second
	directoryCount  = 3
	readTimeout     = 200 * time.Millisecond
	busyDuration    = 2 * time.Second
	// maxPendingChangeCount bounds the changes of one workload that are running or have failed. The linearizability check is exponential in them.
	maxPendingChangeCount = 8
)

// directory is one of the directories in which the workloads keep their files.
type directory struct {
	path  string
	inode client.Inode
}

// workload is a set of names or one file, with the history of the operations on it.
type workload struct {
	name string
	// read and change each run one operation, and return its error if its outcome is unknown.
	read, change func(ctx context.Context, caller *actor) error
	checkHistory func(history []*operation) error
	// isBuffered limits a client to one actor, since a client reads its own unsaved writes, which other clients cannot.
	isBuffered bool
	// changeProbabilities are the choices for the share of changes among an actor's operations.
	changeProbabilities []float64
	// quietDuration is the time without changes after each busyDuration.
	quietDuration      time.Duration
	history            []*operation
	lastValue          uint32
	pendingChangeCount int
}

// actor is one thread of an application.
type actor struct {
	*client.Client
	run      *scenario
	workload *workload
	name     string
	// timeout, if not 0, interrupts each operation.
	timeout time.Duration
}

// workloadConstructors create the files of a workload through creator. All their names start with prefix. The workload is never nil.
var workloadConstructors = []func(ctx context.Context, run *scenario, creator *client.Client, prefix string) (*workload, error){
	newNameWorkload, newNameWorkload, newAttributeWorkload, newOverwriteWorkload, newAppendWorkload, newCreateWorkload, newLockWorkload, newLockWorkload,
	newPublishWorkload, newFollowWorkload, newLinkWorkload, newRegionalLockWorkload, newSaveWorkload, newSaveWorkload, newSpoolWorkload,
	newUploadWorkload, newUploadWorkload,
}

func (run *scenario) createWorkloads() error {
	// A name that looks like a date leaves the root's shard, and the first few others stay there.
	for _, path := range [directoryCount]string{"first", pickRandom(run.random, "second", "2001"), "2002"} {
		creator := pickRandom(run.random, run.clients...)
		if err := creator.call(recoveryTimeout, func(ctx context.Context) error {
			entry, err := creator.client.Inodes().MakeDirectory(ctx, client.RootInode, path, client.NewInode{Mode: 0o755})
			run.directories = append(run.directories, directory{path, entry.Inode})
			run.trace("%s is inode %#x", path, entry.Inode)
			return err
		}); err != nil {
			return err
		}
	}
	// Regions lease a whole subtree once nothing in it has changed for 3 s.
	quietDuration := pickRandom(run.random, 0, 0, time.Second, 3500*time.Millisecond)
	for index := range 2 + run.random.IntN(2) {
		creator, construct := pickRandom(run.random, run.clients...), pickRandom(run.random, workloadConstructors...)
		if err := creator.call(recoveryTimeout, func(ctx context.Context) error {
			created, err := construct(ctx, run, creator.client, fmt.Sprint("workload-", index, "-"))
			created.changeProbabilities = pickRandom(run.random, []float64{0, 0.02, 0.1}, []float64{0, 0.1, 0.6}, []float64{0, 0.6, 0.9, 0.9})
			created.quietDuration, run.workloads = quietDuration, append(run.workloads, created)
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// pickPath returns the path of name in a random directory.
func (run *scenario) pickPath(name string) string {
	return pickRandom(run.random, run.directories...).path + "/" + name
}

// startActors runs every workload on target until it is stopping. Some actors only read, so that their caches stay leased.
func (run *scenario) startActors(target *clientMachine) {
	for _, shared := range run.workloads {
		actorCount := 1
		if !shared.isBuffered {
			actorCount += run.random.IntN(2)
		}
		for index := range actorCount {
			changeProbability := pickRandom(run.random, shared.changeProbabilities...)
			maxDelay := pickRandom(run.random, 100*time.Millisecond, 200*time.Millisecond, time.Second)
			var timeout time.Duration
			if changeProbability == 0 {
				// A reader that is not stuck in a miss keeps using its cache until the last moment of a lease.
				timeout = pickRandom(run.random, 0, readTimeout, readTimeout)
			}
			target.actorCount++
			target.process.Go(func() {
				waitUntil(runTimeout, func() bool { return target.client != nil })
				caller := &actor{Client: target.client, run: run, workload: shared, name: fmt.Sprint(target.name, "/", index), timeout: timeout}
				caller.runUntilStopped(target, changeProbability, maxDelay)
				target.actorCount--
			})
		}
	}
}

// runUntilStopped reads after each failure, so that an ended session does not use up maxPendingChangeCount.
func (caller *actor) runUntilStopped(target *clientMachine, changeProbability float64, maxDelay time.Duration) {
	for shared, hasSucceeded := caller.workload, true; !target.isStopping; time.Sleep(rand.N(maxDelay)) {
		isQuiet := virtual.GetElapsed()%(shared.quietDuration+busyDuration) < shared.quietDuration
		if !hasSucceeded || isQuiet || rand.Float64() >= changeProbability || shared.pendingChangeCount == maxPendingChangeCount {
			hasSucceeded = caller.runOperation(shared.read)
			continue
		}
		shared.pendingChangeCount++
		if hasSucceeded = caller.runOperation(shared.change); hasSucceeded {
			shared.pendingChangeCount--
		}
	}
}

// runOperation reports whether perform succeeded. It accepts only EINTR after the timeout, errUploadUnlinked, and EIO after a fault.
func (caller *actor) runOperation(perform func(context.Context, *actor) error) bool {
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(caller.timeout, runTimeout))
	defer cancel()
	err := perform(ctx, caller)
	switch {
	case ctx.Err() != nil && errors.Is(err, syscall.EINTR):
		caller.run.outcome.Counts["interrupted read"]++
	case errors.Is(err, errUploadUnlinked):
		caller.run.outcome.Counts["unlinked upload"]++
	case err != nil:
		caller.run.outcome.Counts["failed operation"]++
		caller.run.trace("%s: an operation of %s failed: %v", caller.workload.name, caller.name, err)
		if errno, _ := errors.AsType[syscall.Errno](err); errno != syscall.EIO || !caller.run.mayFail {
			caller.run.reportViolation("%s: unexpected error on %s at %v: %v", caller.workload.name, caller.name, virtual.GetElapsed(), err)
		}
	}
	return err == nil
}

// newValue returns a value that the workload has not written yet.
func (caller *actor) newValue() uint32 {
	caller.workload.lastValue++
	return caller.workload.lastValue
}

// record adds current to the history, with the times of perform. If that fails or never returns, the outcome stays unknown.
func (caller *actor) record(current *operation, perform func() error) error {
	current.actor, current.start, current.end = caller.name, virtual.GetElapsed(), never
	caller.workload.history = append(caller.workload.history, current)
	if !current.isRead() {
		caller.run.trace("%s: start of %v", caller.workload.name, current)
		if onChangeStart := caller.run.onChangeStart; onChangeStart != nil {
			onChangeStart(current)
		}
	}
	if err := perform(); err != nil {
		current.failureTime = virtual.GetElapsed()
		return err
	}
	current.end = virtual.GetElapsed()
	virtual.AddToTraceHash(uint64(current.value))
	caller.run.outcome.Counts[string(current.kind)]++
	caller.run.trace("%s: %v", caller.workload.name, current)
	return nil
}

// checkProgress fails unless, within recoveryTimeout, all calls return and every client changes and reads every workload.
func (run *scenario) checkProgress() error {
	deadline := time.Now().Add(recoveryTimeout)
	for _, target := range run.clients {
		target.isStopping = true
	}
	for _, target := range run.clients {
		if !waitUntil(time.Until(deadline), func() bool { return target.actorCount == 0 }) {
			return fmt.Errorf("%d calls on %s have not returned after %v", target.actorCount, target.name, recoveryTimeout)
		}
	}
	for _, target := range run.clients {
		for _, shared := range run.workloads {
			caller := &actor{Client: target.client, run: run, workload: shared, name: target.name + "/last"}
			target.actorCount++
			target.process.Go(func() {
				// The first read shows lost writes before a change can hide them.
				for !caller.runOperation(shared.read) || !caller.runOperation(shared.change) || !caller.runOperation(shared.read) {
					time.Sleep(recoveryTimeout / 100)
				}
				target.actorCount--
			})
		}
	}
	isBusy := func(target *clientMachine) bool { return target.actorCount > 0 }
	if !waitUntil(time.Until(deadline), func() bool { return !slices.ContainsFunc(run.clients, isBusy) }) {
		return fmt.Errorf("%s has not changed and read every workload after %v", run.clients[slices.IndexFunc(run.clients, isBusy)].name, recoveryTimeout)
	}
	return nil
}

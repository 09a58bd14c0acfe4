package rafthost

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/process/workpool"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

const (
	// checksumScanRate limits a node's checksum scans, in bytes per second.
	checksumScanRate = 16 << 20
	checksumScanStep = 256 << 10
)

// machineRunner runs the Applier of one replica on the Host's workers. It implements raftgroup.MachineStore and raftgroup.Group.
type machineRunner struct {
	*groupHandle
	host     *Host
	keyspace kv.Keyspace
	tasks    *queue[raftgroup.ApplyTask]
	// applier and taken belong to work once that has started.
	work    *workpool.Task
	applier *raftgroup.Applier
	taken   []raftgroup.ApplyTask
	// aborted is closed once the Applier must not run again.
	aborted chan struct{}
	// stopped is closed once the machine is closed.
	stopped chan struct{}
	// isScanning is set while a checksum of the state is being computed.
	isScanning atomic.Bool
}

func (host *Host) startRunner(handle *raftgroup.Handle) {
	runner := &machineRunner{
		groupHandle: newGroupHandle(host.store, handle), host: host, keyspace: host.store.getMachineKeyspace(handle.ID()),
		tasks: newQueue[raftgroup.ApplyTask](), aborted: make(chan struct{}), stopped: make(chan struct{}),
	}
	runner.work, host.runners[handle] = host.workers.NewTask(runner.runTasks), runner
	host.startGoroutine(func() {
		defer close(runner.stopped)
		machine := host.getFactory(handle.ID())(runner)
		runner.runApplier(raftgroup.NewApplier(handle, machine, runner))
		machine.Close()
	})
}

// awaitRunner tells the Node when the machine of a stopped replica is closed.
func (host *Host) awaitRunner(handle *raftgroup.Handle) {
	runner := host.runners[handle]
	delete(host.runners, handle)
	host.startGoroutine(func() {
		<-runner.stopped
		host.events.push(func(time.Time) { host.node.FinishStop(handle) })
	})
}

// runApplier returns when the replica has stopped or applier has aborted, and applier is idle.
func (runner *machineRunner) runApplier(applier *raftgroup.Applier) {
	runner.applier = applier
	runner.handleResult(applier.Restore())
	runner.work.Start()
	defer runner.work.Stop()
	select {
	case <-runner.Done():
	case <-runner.aborted:
	}
}

func (runner *machineRunner) submitTask(task raftgroup.ApplyTask) {
	runner.tasks.push(task)
	runner.work.Schedule()
}

func (runner *machineRunner) runTasks() {
	if runner.applier != nil {
		runner.taken = runner.tasks.takeAll(runner.taken)
		runner.handleResult(runner.applier.Run(runner.taken))
	}
}

// NewTask implements raftgroup.Group.
func (runner *machineRunner) NewTask(run func()) *workpool.Task {
	return runner.host.workers.NewTask(run)
}

func (runner *machineRunner) handleResult(result raftgroup.ApplyResult) {
	if !result.IsEmpty() {
		runner.host.events.push(func(time.Time) { runner.host.node.FinishApply(runner.Handle, result) })
	}
	if result.IsAborted {
		runner.applier = nil
		close(runner.aborted)
	}
}

func (runner *machineRunner) ApplyBatch(machine raftgroup.StateMachine, entries []raftgroup.Entry, applied *raftgrouppb.AppliedState) {
	start := time.Now()
	batch := runner.store.newStateBatch(runner.ID(), runner.keyspace, applied)
	defer batch.close()
	machine.Apply(entries, batch)
	if !batch.isFinished {
		panic("rafthost: StateMachine.Apply returned without calling Batch.Commit or Batch.Defer")
	}
	runner.host.metrics.applyDuration.Observe(time.Since(start).Seconds())
	runner.host.metrics.appliedEntries.Add(float64(len(entries)))
}

func (runner *machineRunner) InstallSnapshot(snapshot *raftgroup.StagedSnapshot) {
	store := runner.store
	// An ingestion that overlaps a memtable blocks the commits of all groups until that memtable is flushed.
	store.flushState(runner.host.ctx)
	_, err := store.state.IngestAndExcise(context.Background(), snapshot.Data.(*tableWriter).paths, nil, nil, getStateSpan(runner.ID()))
	store.check(err)
}

func (runner *machineRunner) StartChecksum() {
	if runner.isScanning.Swap(true) {
		return
	}
	host, view := runner.host, runner.store.newStateView(runner.ID())
	host.startGoroutine(func() {
		defer runner.isScanning.Store(false)
		defer view.Close()
		sum, err := view.scanInParts(checksumScanStep, func(pairs []byte) error {
			return host.checksumLimiter.WaitN(host.ctx, min(len(pairs), checksumScanStep))
		})
		if err != nil {
			return
		}
		checksum := &raftgrouppb.StateChecksum{Group: uint32(runner.ID()), Replica: view.applied.Replica, Index: view.applied.Index, Sum: sum}
		host.events.push(func(time.Time) { host.node.PublishChecksum(checksum) })
	})
}

func (runner *machineRunner) FinishCall(sequence uint64, entry raftgroup.Entry) {
	if call := runner.takeCall(sequence); call != nil {
		call <- entry
	}
}

func (runner *machineRunner) IsStoreFailure(value any) bool {
	return runner.store.isReportedFailure(value)
}

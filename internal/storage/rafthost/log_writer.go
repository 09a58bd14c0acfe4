package rafthost

import (
	"context"
	"time"

	"github.com/kivane/kivo/internal/storage/raftgroup"
)

const (
	// While a sync takes less than maxAwaitedSyncDuration, a busy event loop waits for it, for at most syncWaitTimeout.
	// Entries then share one envelope with the notice of their sync, and a follower's proposals share one with its acknowledgements.
	maxAwaitedSyncDuration = 300 * time.Microsecond
	syncWaitTimeout        = time.Millisecond
)

// logWriter passes writes from the event loop to the goroutine that syncs them, and their commits back.
type logWriter struct {
	writes  *queue[raftgroup.LogWrite]
	commits *queue[logCommit]

	// The remaining fields belong to the event loop.
	unfinishedCount  int
	lastSyncDuration time.Duration
	writeBuffer      []raftgroup.LogWrite
	commitBuffer     []logCommit
}

type logCommit struct {
	raftgroup.LogCommit
	writeCount int
	duration   time.Duration
}

func newLogWriter() *logWriter {
	return &logWriter{writes: newQueue[raftgroup.LogWrite](), commits: newQueue[logCommit]()}
}

func (writer *logWriter) submit(writes []raftgroup.LogWrite) {
	if len(writes) > 0 {
		writer.unfinishedCount += len(writes)
		writer.writes.push(writes...)
	}
}

// finishWrites tells node of the writes that have become durable.
func (writer *logWriter) finishWrites(node *raftgroup.Node, now time.Time) {
	writer.commitBuffer = writer.commits.takeAll(writer.commitBuffer)
	for _, commit := range writer.commitBuffer {
		writer.unfinishedCount -= commit.writeCount
		writer.lastSyncDuration = commit.duration
		node.FinishWrites(now, commit.LogCommit)
	}
}

func (writer *logWriter) isFastAndIdle() bool {
	return writer.unfinishedCount == 0 && writer.lastSyncDuration < maxAwaitedSyncDuration
}

// syncWrites submits the pending writes of node to an idle writer, and finishes them unless that takes syncWaitTimeout.
func (writer *logWriter) syncWrites(node *raftgroup.Node, now time.Time, timer *time.Timer) {
	if writer.writeBuffer = node.TakeWrites(now, writer.writeBuffer); len(writer.writeBuffer) == 0 {
		return
	}
	writer.commits.clearSignal() // No commit is pending.
	writer.submit(writer.writeBuffer)
	timer.Reset(syncWaitTimeout)
	defer timer.Stop()
	select {
	case <-writer.commits.ready:
		writer.finishWrites(node, time.Now())
	case <-timer.C:
	}
}

// runLogWriter commits all queued writes of all groups with one sync, while the next ones accumulate.
func (host *Host) runLogWriter(ctx context.Context, encoder *raftgroup.LogWriter) {
	var writes []raftgroup.LogWrite
	for {
		select {
		case <-ctx.Done():
			return
		case <-host.logWriter.writes.ready:
		}
		if writes = host.logWriter.writes.takeAll(writes); len(writes) == 0 {
			continue
		}
		start := time.Now()
		if host.config.beforeLogWrite != nil {
			host.config.beforeLogWrite()
		}
		commit := logCommit{writeCount: len(writes)}
		host.store.WriteLog(func(batch raftgroup.LogBatch) {
			commit.LogCommit = encoder.Encode(batch, writes)
			host.store.check(host.store.logBatches.Append(batch.(logBatch).batch))
		})
		commit.duration = time.Since(start)
		host.metrics.syncDuration.Observe(commit.duration.Seconds())
		host.logWriter.commits.push(commit)
	}
}

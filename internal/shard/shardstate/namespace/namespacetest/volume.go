// Package namespacetest runs the state machines of several shards in memory,
// without Raft or leases, for the tests of the packages around them. Its
// clients wait by sleeping, so tests run inside testing/synctest.
package namespacetest

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/maintenance"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// Volume implements maintenance.Shards and fsck.Source. It fails the test if an
// operation that did not succeed writes anything but its waiter.
type Volume struct {
	// ViewCount counts the calls of View.
	ViewCount atomic.Int64

	*ChunkStore
	// ChecksObserver makes every entry compare the whole shard with what it reported to its observer. Set it first.
	ChecksObserver bool
	// LastRowCount is the number of rows that the latest entry read or wrote.
	LastRowCount int

	t      testing.TB
	shards []*shard

	mu          sync.Mutex
	lastSession volume.SessionID
	isFenced    map[volume.SessionID]bool
	isOpen      map[volume.InodeID]bool
	moveLock    chan struct{}
}

type shard struct {
	presence  *namespace.PresenceFilter
	snapshots *namespace.Catalog
	store     *kv.Memory
	index     uint64
	// inodes follows the observer's AfterCreate and AfterRemove.
	inodes map[volume.InodeID]bool
}

// NewVolume returns an empty volume.
func NewVolume(t testing.TB, shardCount int) *Volume {
	v := &Volume{
		ChunkStore: newChunkStore(), t: t, isFenced: map[volume.SessionID]bool{}, isOpen: map[volume.InodeID]bool{}, moveLock: make(chan struct{}, 1),
	}
	for id := range volume.ShardID(shardCount) {
		v.shards = append(v.shards, &shard{store: kv.NewMemory(), presence: namespace.NewPresenceFilter(), inodes: map[volume.InodeID]bool{}})
		namespace.Initialize(v.shards[id].store, id)
		v.shards[id].snapshots = namespace.LoadCatalog(v.shards[id].store)
	}
	v.shards[0].inodes[volume.RootInode] = true
	return v
}

// GetStore returns the state of a shard, for tests that inspect or corrupt it while nothing else runs.
func (v *Volume) GetStore(id volume.ShardID) *kv.Memory { return v.shards[id].store }

// countingWriter counts the rows that one entry accesses.
type countingWriter struct {
	kv.Writer
	readCount, writeCount int
	// waiterWriteCount is the part of writeCount that only adds or removes waiters.
	waiterWriteCount int
}

func (w *countingWriter) Set(key, value []byte) { w.countWrite(key, value); w.Writer.Set(key, value) }
func (w *countingWriter) Delete(key []byte)     { w.countWrite(key, nil); w.Writer.Delete(key) }

func (w *countingWriter) countWrite(key, value []byte) {
	w.writeCount++
	if namespace.IsWaiterWrite(w.Writer, key, value) {
		w.waiterWriteCount++
	}
}

func (w *countingWriter) Get(key []byte) ([]byte, bool) {
	w.readCount++
	return w.Writer.Get(key)
}

func (w *countingWriter) Scan(start, end []byte, visit func(key, value []byte) bool) {
	w.Writer.Scan(start, end, func(key, value []byte) bool {
		w.readCount++
		return visit(key, value)
	})
}

// applyEntry gives ctx its index and observer, and runs apply under the volume's mutex.
func (v *Volume) applyEntry(ctx *namespace.Context, apply func(store *countingWriter)) {
	ctx.Version = cmp.Or(ctx.Version, volume.LatestClusterVersion)
	v.mu.Lock()
	defer v.mu.Unlock()
	shard := v.shards[ctx.Shard]
	ctx.Presence, ctx.Snapshots = shard.presence, shard.snapshots
	shard.index++
	observer := newObserver(v.t, shard, v.ChecksObserver)
	ctx.Index, ctx.Time, ctx.Observer = shard.index, time.Now(), observer
	ctx.IsFenced = func(session volume.SessionID) bool { return v.isFenced[session] }
	store := &countingWriter{Writer: shard.store}
	apply(store)
	v.LastRowCount = store.readCount + store.writeCount
	observer.checkChanges()
}

// Apply executes one operation. ctx names the shard, session, sequence and
// predecessor. The result is nil if the operation is blocked or the session fenced.
func (v *Volume) Apply(ctx namespace.Context, operation *metapb.NamespaceOperation) (result *metapb.NamespaceResult) {
	v.applyEntry(&ctx, func(store *countingWriter) {
		if v.isFenced[ctx.Session] {
			return
		}
		wasWaiter := ctx.QueuesIfBlocked && namespace.GetWaiter(store.Writer, ctx.Session, ctx.Sequence) != nil
		var isBlocked bool
		result, isBlocked = namespace.Apply(&ctx, store, operation.CloneVT())
		writeCount := store.writeCount
		if wasWaiter || isBlocked && ctx.QueuesIfBlocked {
			writeCount -= store.waiterWriteCount
		}
		if (isBlocked || result.Errno != 0) && writeCount > 0 {
			v.t.Errorf("operation %v yielded %v and wrote %d keys", operation, result, writeCount)
		}
	})
	return result
}

// Fence ends a session in all shards.
func (v *Volume) Fence(session volume.SessionID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.isFenced[session] = true
	for _, shard := range v.shards {
		namespace.PurgeSession(shard.store, session)
		// This stands for the renewals that end the session's waiters. Those of other sessions lose their positions.
		for namespace.GetUsage(shard.store).WaiterCount > 0 {
			namespace.ExpireWaiters(&namespace.Context{Index: shard.index, Version: volume.LatestClusterVersion}, shard.store)
		}
	}
}

// SetOpen sets whether collection rounds report inode as open.
func (v *Volume) SetOpen(inode volume.InodeID, isOpen bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.isOpen[inode] = isOpen
}

// StartMaintenance runs maintenance on all shards until the test ends.
func (v *Volume) StartMaintenance() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		maintenance.Run(ctx, maintenance.Config{
			ShardCount: len(v.shards), Shards: v, Chunks: v.ChunkStore, Logger: slog.New(slog.DiscardHandler),
			CollectOpenInodes: func(context.Context, []volume.InodeID) (func(volume.InodeID) bool, error) {
				return func(inode volume.InodeID) bool {
					v.mu.Lock()
					defer v.mu.Unlock()
					return v.isOpen[inode]
				}, nil
			},
		})
	})
	v.t.Cleanup(func() {
		cancel()
		running.Wait()
	})
}

// GetQueueLength returns the number of items of queue in all shards.
func (v *Volume) GetQueueLength(queue metapb.Queue) (length uint64) {
	for id := range v.shards {
		length += namespace.GetUsage(v.snapshot(volume.ShardID(id))).QueueLengths[queue]
	}
	return length
}

// WaitUntilEmpty waits for maintenance to empty queues.
func (v *Volume) WaitUntilEmpty(timeout time.Duration, queues ...metapb.Queue) {
	v.t.Helper()
	deadline := time.Now().Add(timeout)
	for _, queue := range queues {
		for v.GetQueueLength(queue) > 0 {
			require.True(v.t, time.Now().Before(deadline), "%v still has %d items after %v", queue, v.GetQueueLength(queue), timeout)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// RequireConsistent runs fsck and fails the test if it finds a problem.
func (v *Volume) RequireConsistent() *fsck.Report {
	v.t.Helper()
	report, err := fsck.Check(context.Background(), v, fsck.Options{ShardCount: len(v.shards)})
	require.NoError(v.t, err)
	require.Empty(v.t, report.Problems)
	return report
}

func (v *Volume) snapshot(id volume.ShardID) kv.Reader {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.shards[id].store.Clone()
}

// IsLeader implements maintenance.Shards.
func (v *Volume) IsLeader(volume.ShardID) bool { return true }

// View implements maintenance.Shards.
func (v *Volume) View(id volume.ShardID, read func(kv.Reader)) error {
	v.ViewCount.Add(1)
	return v.ViewInMemory(id, read)
}

// ViewInMemory implements maintenance.Shards.
func (v *Volume) ViewInMemory(id volume.ShardID, read func(kv.Reader)) error {
	read(v.snapshot(id))
	return nil
}

// Barrier implements maintenance.Shards.
func (v *Volume) Barrier(ctx context.Context, _ volume.ShardID) error { return ctx.Err() }

// Execute implements maintenance.Shards.
func (v *Volume) Execute(_ context.Context, id volume.ShardID, command *metapb.NamespaceCommand) (result *metapb.NamespaceCommandResult, _ error) {
	ctx := &namespace.Context{Shard: id}
	v.applyEntry(ctx, func(store *countingWriter) {
		if !ctx.Snapshots.IsFrozen() {
			result = namespace.ApplyCommand(ctx, store, command.CloneVT())
		}
	})
	if result == nil {
		return nil, syscall.EAGAIN
	}
	return result, nil
}

// ScanShard implements fsck.Source. It takes time, so that the shards' snapshots differ in age.
func (v *Volume) ScanShard(_ context.Context, id volume.ShardID, visit func(*fsckpb.Findings) error) error {
	time.Sleep(time.Duration(id) * 20 * time.Millisecond)
	return namespace.CheckShard(v.snapshot(id), id, visit)
}

// Probe implements fsck.Source.
func (v *Volume) Probe(_ context.Context, request *fsckpb.ProbeRequest) (*fsckpb.ProbeResponse, error) {
	return fsck.AnswerProbe(v.snapshot(volume.ShardID(request.Shard)), request), nil
}

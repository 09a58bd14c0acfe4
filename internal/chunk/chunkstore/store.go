package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/storage/kv"
)

// MinCapacity is the smallest configurable capacity, in bytes.
const MinCapacity = 64 << 20

// Config configures a Store.
type Config struct {
	FS        vfs.FS
	Directory string
	// Capacity limits the bytes that the store occupies. 0 means the whole file system.
	Capacity int64
	// CompactionRate limits the bytes per second copied out of segments that
	// are mostly live, unless space is short.
	CompactionRate int
	Logger         *slog.Logger
}

// Store is safe for concurrent use, except that no call may overlap or follow Close.
type Store struct {
	config         Config
	directoryLock  io.Closer
	index          *pebble.DB
	maxSegmentSize int64
	epoch          uint64
	epochEnds      map[uint64]uint64 // Last sequence of each earlier epoch.
	queues         [chunk.SizeClassCount]*writeQueue
	// backgroundQueue takes compaction and small repairs.
	backgroundQueue *writeQueue
	recentEntries   recentEntries
	openSegments    openSegments
	// compactionSignal holds at most one pending notification.
	compactionSignal chan struct{}

	// ctx ends at Close, or with the error that made the index unusable.
	ctx                context.Context
	cancel             context.CancelCauseFunc
	compactor, writers sync.WaitGroup

	// mu serializes index updates. It is never held across a sync.
	mu struct {
		sync.Mutex
		segments       map[segmentID]*segment
		lastSegment    segmentID
		groups         map[chunk.GroupID]*GroupSummary
		refusals       map[chunk.ID]time.Time
		counterBounds  counterBounds
		batches        *kv.BatchChain
		sequence       uint64 // Of the last change.
		syncedSequence uint64
		space          spaceAccount
		compactedBytes int64
		damageSignal   chan struct{}
	}
}

// Open opens or creates a store. It rebuilds a corrupt index from the
// segments, which discards refusals, deletions and metadata.
func Open(config Config) (*Store, error) {
	if config.Capacity != 0 && config.Capacity < MinCapacity {
		return nil, fmt.Errorf("chunk capacity is %d bytes, expected at least %d", config.Capacity, MinCapacity)
	}
	directoryLock, err := prepareDirectory(config.FS, config.Directory)
	if err != nil {
		return nil, fmt.Errorf("open chunk store %s: %w", config.Directory, err)
	}
	store, err := recoverStore(config)
	if errors.Is(err, errIndexCorrupt) {
		config.Logger.Error("rebuilding the chunk index from segments", "error", err)
		if err = removeIndex(config.FS, config.Directory); err == nil {
			store, err = recoverStore(config)
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open chunk store %s: %w", config.Directory, err), directoryLock.Close())
	}
	store.directoryLock = directoryLock
	for class, layout := range uploadLayouts {
		store.queues[class] = store.startWriters(layout)
	}
	store.backgroundQueue = store.startWriters(backgroundLayout)
	store.compactor.Go(store.runCompaction)
	return store, nil
}

// Close stops the store, and fails the writes that have not begun. If the index was found corrupt, Close removes it, so that the next Open rebuilds it.
func (store *Store) Close() error {
	store.cancel(nil)
	store.compactor.Wait()
	for _, queue := range append(store.queues[:], store.backgroundQueue) {
		close(queue.requests)
	}
	store.writers.Wait()
	store.openSegments.releaseAll()
	err := store.index.Close()
	if errors.Is(context.Cause(store.ctx), errIndexCorrupt) {
		err = removeIndex(store.config.FS, store.config.Directory)
	}
	return errors.Join(err, store.directoryLock.Close())
}

// Failed is closed when the store has stopped and must be closed and reopened.
func (store *Store) Failed() <-chan struct{} { return store.ctx.Done() }

func (store *Store) checkRunning() error {
	if store.ctx.Err() != nil {
		return fmt.Errorf("chunk store has stopped: %w", context.Cause(store.ctx))
	}
	return nil
}

// checkIndexError stops the store if err is not nil, and returns err with context.
func (store *Store) checkIndexError(err error) error {
	if err == nil {
		return nil
	}
	if pebble.IsCorruptionError(err) && !errors.Is(err, errIndexCorrupt) {
		err = fmt.Errorf("%w: %w", errIndexCorrupt, err)
	}
	if store.ctx.Err() == nil {
		store.config.Logger.Error("chunk index failed", "error", err)
	}
	store.cancel(err)
	return fmt.Errorf("chunk index: %w", err)
}

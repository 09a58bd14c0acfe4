package rafthost

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

// Names inside Config.Directory.
const (
	logDirectoryName     = "log"
	stateDirectoryName   = "state"
	stagingDirectoryName = "staging"
	// quarantineDirectoryName holds corrupt stores until every replica is rebuilt.
	quarantineDirectoryName = "quarantine"
)

// storage is the pair of Pebble databases of one node, and their failure handling. It implements raftgroup.Store.
type storage struct {
	config *Config
	// log is synced. state has no WAL: the log is its WAL.
	log, state   *pebble.DB
	stateOptions *pebble.Options
	// logBatches belongs to the log writer.
	logBatches *kv.BatchChain
	// unflushedSize is the bytes written to both databases since runTruncation last flushed the state.
	unflushedSize atomic.Int64

	backgroundErrorLog rate.Sometimes
	failureOnce        sync.Once
	// failed is closed at the first storage error.
	failed chan struct{}
}

// openStorage opens both databases, and replaces what is corrupt in them.
func openStorage(config *Config) (*storage, error) {
	if err := makeSyncedDirectory(config.FileSystem, config.Directory); err != nil {
		return nil, err
	}
	store := &storage{config: config, failed: make(chan struct{}), backgroundErrorLog: rate.Sometimes{Interval: 10 * time.Second}}
	// Each database may turn out to be corrupt once.
	for attempt := 0; ; attempt++ {
		if err := store.quarantineMarkedDatabases(); err != nil {
			return nil, fmt.Errorf("quarantine corrupt metadata store: %w", err)
		}
		err := store.openDatabases()
		if err == nil {
			break
		}
		if !errors.Is(err, errCorruption) || attempt == 2 {
			return nil, err
		}
		config.Logger.Error("metadata store is corrupt", "error", err)
		if err := store.markCorruption(err); err != nil {
			return nil, err
		}
	}
	if err := store.salvageStates(); err != nil {
		return nil, errors.Join(fmt.Errorf("copy the intact states of the corrupt metadata store: %w", err), store.close())
	}
	return store, nil
}

func (store *storage) getPath(names ...string) string {
	return store.config.FileSystem.PathJoin(append([]string{store.config.Directory}, names...)...)
}

func (store *storage) measureSpace() disk.Space {
	return disk.MeasureSpace(store.config.FileSystem, store.config.Directory)
}

func (store *storage) openDatabases() (err error) {
	fileSystem := store.config.FileSystem
	if store.log, err = disk.OpenDatabase(store.getPath(logDirectoryName), store.newLogOptions()); err != nil {
		return fmt.Errorf("open %s: %w", store.getPath(logDirectoryName), classifyOpenError(err, errCorruption))
	}
	if store.logBatches, err = kv.LoadBatchChain(store.log, raftgroup.BatchTag); err != nil {
		return errors.Join(fmt.Errorf("read %s: %w", store.getPath(logDirectoryName), classifyOpenError(err, errCorruption)), store.log.Close())
	}
	store.stateOptions = store.newStateOptions()
	if store.state, err = disk.OpenDatabase(store.getPath(stateDirectoryName), store.stateOptions); err != nil {
		return errors.Join(fmt.Errorf("open %s: %w", store.getPath(stateDirectoryName), classifyOpenError(err, errStateCorruption)), store.log.Close())
	}
	staging := store.getPath(stagingDirectoryName)
	if err := errors.Join(fileSystem.RemoveAll(staging), makeSyncedDirectory(fileSystem, staging)); err != nil {
		return errors.Join(err, store.close())
	}
	return nil
}

// newOptions takes the error that marks corruption of the database.
func (store *storage) newOptions(corruption error) *pebble.Options {
	return &pebble.Options{
		FS:                 disk.BufferTables(disk.OrderMarkers(store.config.FileSystem)),
		FormatMajorVersion: pebble.FormatTableFormatV6,
		Logger:             kv.PebbleLogger{Logger: store.config.Logger, OnFatal: store.check},
		MemTableSize:       store.config.Limits.MemTableSize,
		// A write stall stops every group, so a burst may queue memtables and L0 files.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       1000,
		EventListener: &pebble.EventListener{
			// Pebble retries a failed flush or compaction at once, so it recovers from a full disk.
			BackgroundError: func(err error) {
				store.backgroundErrorLog.Do(func() { store.config.Logger.Error("metadata flush or compaction failed", "error", err) })
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				store.reportFailure(fmt.Errorf("%w: %s: %w", kv.ErrStorage, info.Path, errors.Join(corruption, info.Details)))
			},
		},
	}
}

// newLogOptions suits keys that are written in order, rarely read and soon deleted.
func (store *storage) newLogOptions() *pebble.Options {
	options := store.newOptions(errCorruption)
	// The WAL keeps several files of the memtable's size, so a small one saves disk space.
	options.MemTableSize /= 4
	options.MemTableStopWritesThreshold *= 2
	options.CacheSize = 3 * int64(options.MemTableSize)
	options.FlushDelayDeleteRange = time.Minute
	options.TargetFileSizes[0] = 16 << 20
	options.Levels[0].BlockSize = 64 << 10
	// A table with the new entries of only one group overlaps no older table, so it is moved and deleted without being rewritten.
	options.Experimental.SpanPolicyFunc = func(key []byte) (pebble.SpanPolicy, []byte, error) {
		if len(key) < 2 || key[0] != entryTag {
			return pebble.SpanPolicy{}, []byte{entryTag, 0}, nil
		}
		return pebble.SpanPolicy{}, []byte{entryTag, key[1] + 1}, nil
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// newStateOptions suits point reads of small records, many of them for names that do not exist.
func (store *storage) newStateOptions() *pebble.Options {
	options := store.newOptions(errStateCorruption)
	options.DisableWAL = true
	// Pebble charges memtables to the cache.
	options.CacheSize = store.config.Limits.CacheSize + 2*int64(options.MemTableSize)
	options.MaxOpenFiles = 8192
	options.LBaseMaxBytes = 128 << 20
	// Every flush spans all shards, so a compaction of level 0 rewrites the whole base level. This starts one at 4 sublevels, not 2.
	options.L0CompactionThreshold = 8
	options.CompactionConcurrencyRange = func() (int, int) { return 1, min(max(runtime.GOMAXPROCS(0)/2, 1), 4) }
	// A flushable ingestion is made durable by the WAL, which this database lacks.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	for level := range options.Levels {
		// A table's filter is one block, which must stay far smaller than a shard of the cache.
		options.TargetFileSizes[level] = min(int64(4<<20)<<level, 32<<20)
		options.Levels[level].BlockSize = 8 << 10
		options.Levels[level].IndexBlockSize = 64 << 10
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
	}
	// Get never reads the filters of the last level.
	options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.EnsureDefaults()
	return options
}

func (store *storage) close() error { return errors.Join(store.state.Close(), store.log.Close()) }

// ErrRebuildPending is wrapped by a storage failure that the next Open repairs.
var ErrRebuildPending = errors.New("the metadata store will be rebuilt from its peers at the next start")

// errCorruption marks stored data that is readable but wrong.
var errCorruption = errors.New("corrupt data")

// errStateCorruption is corruption that leaves the log database intact.
var errStateCorruption = fmt.Errorf("%w in the state database", errCorruption)

// check reports err and panics with an error that wraps kv.ErrStorage, unless err is nil.
func (store *storage) check(err error) { kv.Keyspace{OnFailure: store.reportFailure}.Check(err) }

// CheckDecoding is check for the error of decoding a stored record.
func (store *storage) CheckDecoding(err error) {
	if err != nil {
		store.check(errors.Join(errCorruption, err))
	}
}

func (store *storage) reportFailure(err error) {
	store.failureOnce.Do(func() {
		store.config.Logger.Error("metadata store failed", "error", err)
		if errors.Is(err, errCorruption) || pebble.IsCorruptionError(err) {
			if markerError := store.markCorruption(err); markerError != nil {
				err = errors.Join(err, markerError)
			} else {
				err = errors.Join(err, ErrRebuildPending)
			}
		}
		close(store.failed)
		store.config.OnStorageFailure(err)
	})
}

// isReportedFailure reports whether a panic's value follows from a failure of the store, which stops the node.
// State machines also panic with kv.ErrStorage, at inconsistent records, and those have not been reported.
func (store *storage) isReportedFailure(value any) bool {
	select {
	case <-store.failed:
		err, isError := value.(error)
		return isError && errors.Is(err, kv.ErrStorage)
	default:
		return false
	}
}

// runUntilFailure calls function, and returns early if a storage error, which has been reported, panics.
func (store *storage) runUntilFailure(function func()) (err error) {
	defer func() {
		if value := recover(); store.isReportedFailure(value) {
			err = value.(error)
		} else if value != nil {
			panic(value)
		}
	}()
	function()
	return nil
}

// makeSyncedDirectory creates path and makes every entry on the way to it durable.
func makeSyncedDirectory(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(path); parent == path || !errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err := makeSyncedDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return disk.SyncDirectory(fileSystem, parent)
}

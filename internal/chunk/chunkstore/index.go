package chunkstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/storage/kv"
)

// The first byte of an index key. The package comment lists the keys and values.
const (
	prefixBatch     = 'b'
	prefixChunk     = 'c'
	prefixDamaged   = 'd'
	prefixEpoch     = 'e'
	prefixGroup     = 'g'
	prefixHead      = 'h'
	prefixChange    = 'l'
	prefixMetadata  = 'm'
	prefixLocation  = 'p'
	prefixRefusal   = 'r'
	prefixSegment   = 's'
	prefixTombstone = 't'
)

const (
	indexCacheSize                             = 128 << 20
	minIndexMemTableSize, maxIndexMemTableSize = 4 << 20, 16 << 20
	// Every memtable has keys of all sessions and groups, so a compaction of level 0 rewrites the whole next level.
	// One starts at half as many sublevels as this. journal/node-cost.md has the measurements.
	indexL0CompactionThreshold = 8
)

var errIndexCorrupt = errors.New("chunk index is corrupt")

// State is what a store knows of a chunk.
type State uint8

const (
	// StateAbsent means that the index has no entry.
	StateAbsent State = iota
	// StateStored means that the chunk is synced and not known to be damaged.
	StateStored
	// StateDamaged means that the stored copy failed verification.
	StateDamaged
	// StateDeleted means that a tombstone keeps the chunk from being stored again.
	StateDeleted
)

// entry is the value of a chunk key.
type entry struct {
	reference chunk.Reference
	state     State
	sequence  uint64 // Of the chunk's only change log entry.
	location  location
}

func (entry entry) hasRecord() bool { return entry.state == StateStored || entry.state == StateDamaged }

func (entry entry) encode() []byte {
	value := append(appendReference(make([]byte, 0, referenceSize+25), entry.reference), byte(entry.state))
	return appendIntegers(value, entry.sequence, uint64(entry.location.segment), uint64(entry.location.offset))[idSize:]
}

func decodeEntry(id chunk.ID, value []byte) entry {
	value = append(appendID(make([]byte, 0, referenceSize+25), id), value...)
	integers := value[referenceSize+1:]
	return entry{
		reference: decodeReference(value),
		state:     State(value[referenceSize]),
		sequence:  decodeInteger(integers, 0),
		location:  location{segment: segmentID(decodeInteger(integers, 1)), offset: int64(decodeInteger(integers, 2))},
	}
}

func appendIntegers(data []byte, integers ...uint64) []byte {
	for _, integer := range integers {
		data = binary.BigEndian.AppendUint64(data, integer)
	}
	return data
}

func decodeInteger(data []byte, index int) uint64 { return binary.BigEndian.Uint64(data[index*8:]) }

func makeKey(prefix byte, integers ...uint64) []byte {
	return appendIntegers(append(make([]byte, 0, 1+8*len(integers)), prefix), integers...)
}

func makeIDKey(prefix byte, id chunk.ID) []byte {
	return appendID(append(make([]byte, 0, 1+idSize), prefix), id)
}

// makeChunkKey orders chunks by uploader. The lookup before a write then reads only the
// blocks at the end of an active session, which stay cached however large the index is.
func makeChunkKey(id chunk.ID) []byte {
	return makeKey(prefixChunk, uint64(id.Session), id.Counter, uint64(id.Group))
}

func makeLocationKey(at location) []byte {
	return makeKey(prefixLocation, uint64(at.segment), uint64(at.offset))
}

// getIndexMemTableSize is smaller in a store with small segments, because the files of the write-ahead log have that size too.
func (store *Store) getIndexMemTableSize() uint64 {
	return uint64(max(store.maxSegmentSize/(defaultSegmentSize/maxIndexMemTableSize), minIndexMemTableSize))
}

func (store *Store) openIndex() error {
	options := &pebble.Options{
		FS:                    disk.BufferTables(disk.OrderMarkers(store.config.FS)),
		CacheSize:             indexCacheSize,
		MemTableSize:          store.getIndexMemTableSize(),
		FormatMajorVersion:    pebble.FormatTableFormatV6,
		Logger:                newIndexLogger(store.config.Logger),
		L0CompactionThreshold: indexL0CompactionThreshold,
		// A stall would delay acknowledgements, and the keys of one memtable span all of level 0.
		MemTableStopWritesThreshold: 8,
		L0StopWritesThreshold:       64,
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			_ = store.checkIndexError(errors.Join(pebble.ErrCorruption, info.Details))
		}},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	var err error
	store.index, err = pebble.Open(store.config.FS.PathJoin(store.config.Directory, indexName), options)
	return classifyIndexError(err)
}

// classifyIndexError wraps errIndexCorrupt around a failure to read the index, unless the system caused it.
// Pebble marks only some parse failures as corruption, and a rebuild is always safe.
func classifyIndexError(err error) error {
	if errno, isSystemError := errors.AsType[syscall.Errno](err); err != nil && (!isSystemError || errno == syscall.ENOENT) {
		return fmt.Errorf("%w: %w", errIndexCorrupt, err)
	}
	return err
}

func (store *Store) getEntry(reader pebble.Reader, id chunk.ID) (entry, error) {
	value, closer, err := reader.Get(makeChunkKey(id))
	if errors.Is(err, pebble.ErrNotFound) {
		return entry{}, nil
	}
	if err != nil {
		return entry{}, store.checkIndexError(err)
	}
	return decodeEntry(id, value), closer.Close()
}

// GetState returns what the store knows of a chunk.
func (store *Store) GetState(id chunk.ID) (State, error) {
	found, err := store.getCachedEntry(id)
	return found.state, err
}

// scanRange visits the keys in [start, end), without their prefix, until visit returns false.
func (store *Store) scanRange(start, end []byte, visit func(key, value []byte) bool) error {
	iterator, err := store.index.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return store.checkIndexError(err)
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil || !visit(iterator.Key()[1:], value) {
			break // Close returns err.
		}
	}
	return store.checkIndexError(iterator.Close())
}

func (store *Store) scanPrefix(prefix byte, visit func(key, value []byte)) error {
	return store.scanRange([]byte{prefix}, []byte{prefix + 1}, func(key, value []byte) bool {
		visit(key, value)
		return true
	})
}

// Sync makes all earlier index updates durable.
func (store *Store) Sync() error { return store.checkIndexError(store.index.LogData(nil, pebble.Sync)) }

// MetadataWrite stores a value of the caller's, or removes it if Value is nil.
type MetadataWrite struct {
	Key   uint64
	Value []byte
}

// SetMetadata commits writes together, in order. They survive a crash only if all earlier updates do, and are durable after Sync.
func (store *Store) SetMetadata(writes ...MetadataWrite) error {
	return store.updateIndex(func(update *indexUpdate) error {
		for _, write := range writes {
			if write.Value == nil {
				update.deleteKey(makeKey(prefixMetadata, write.Key))
			} else {
				update.setKey(makeKey(prefixMetadata, write.Key), write.Value)
			}
		}
		return nil
	})
}

// ListMetadata returns all values that SetMetadata stored.
func (store *Store) ListMetadata() (map[uint64][]byte, error) {
	values := map[uint64][]byte{}
	err := store.scanPrefix(prefixMetadata, func(key, value []byte) {
		values[decodeInteger(key, 0)] = append([]byte{}, value...)
	})
	return values, err
}

func newIndexLogger(logger *slog.Logger) pebble.Logger {
	return kv.PebbleLogger{Logger: logger, OnFatal: func(err error) { panic("chunk index: " + err.Error()) }}
}

// GetIndexMetrics returns Pebble's metrics of the index.
func (store *Store) GetIndexMetrics() *pebble.Metrics { return store.index.Metrics() }

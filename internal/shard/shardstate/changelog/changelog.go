// Package changelog keeps a shard's recent changes of names and files in memory, for directory watches.
//
// Every replica records the same changes, whether or not anything is watched, so a watcher can continue at any of them.
// The log is no part of the replicated state: it is not stored, and no result of apply depends on it.
package changelog

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	segmentSize = 32 << 10
	// MaxSize bounds the memory of one Log, in bytes.
	MaxSize = 4 << 20
)

// The offsets of a record's fields. The name and the old name follow the header.
const (
	indexOffset        = 0
	directoryOffset    = 8
	inodeOffset        = 16
	replacedFileOffset = 24
	tenantOffset       = 32
	numberOffset       = 40
	kindOffset         = 44
	typeOffset         = 45
	nameSizeOffset     = 46
	oldNameSizeOffset  = 47
	headerSize         = 48
	// typeShift is the number of bits below S_IFMT.
	typeShift = 12
	// The byte at kindOffset has the Status above the kind.
	statusShift = 6
	kindMask    = 1<<statusShift - 1
)

// AnyDirectory is the directory of a change of a file whose inode does not name all the directories that link it.
const AnyDirectory volume.InodeID = 0

// Change has the fields of a metapb.DirectoryChange.
type Change struct {
	Kind                metapb.ChangeKind
	Directory           volume.InodeID
	Name, OldName       []byte
	Inode, ReplacedFile uint64
	Type                uint32
	// Tenant is the label of the directory whose entry changes, or of the file that changes.
	Tenant uint64
}

// Position identifies a change by its entry's index, and by its number within that entry, which starts at 1.
type Position struct {
	Index  uint64
	Number uint32
}

// GetEntryEnd returns the position that follows all changes of the entry at index.
func GetEntryEnd(index uint64) Position { return Position{index, math.MaxUint32} }

// IsBefore reports whether position precedes other.
func (position Position) IsBefore(other Position) bool {
	return position.Index < other.Index || position.Index == other.Index && position.Number < other.Number
}

// Log is a sequence of changes that drops the oldest ones at MaxSize. Its records hold no pointers, so the garbage collector skips them.
type Log struct {
	segments []segment
	// start is the position after which the log has every change.
	start Position
	// last is at least that of the newest change. lastDirectories has the directories of the changes that its entry has added or resolved.
	last            Position
	lastDirectories []volume.InodeID
	// intents has the unresolved transactions whose prepare has added changes.
	intents map[IntentID]intent
	// deferredIntents has those whose prepare this log has seen under an earlier cluster version. Every replica adds their changes at the resolution.
	deferredIntents map[IntentID]bool
}

type segment struct {
	records []byte
	last    Position
}

// New returns the log of a replica that has restored its state at appliedIndex.
func New(appliedIndex uint64) *Log { return &Log{start: GetEntryEnd(appliedIndex)} }

// Add appends a change of the entry at index. It does nothing if log is nil.
func (log *Log) Add(index uint64, change Change) {
	if log != nil {
		log.addRecord(index, change, StatusCommitted)
	}
}

func (log *Log) beginEntry(index uint64) {
	if log.last.Index != index {
		log.last, log.lastDirectories = Position{Index: index}, log.lastDirectories[:0]
	}
}

func (log *Log) addRecord(index uint64, change Change, status Status) {
	log.beginEntry(index)
	log.lastDirectories = append(log.lastDirectories, change.Directory)
	log.last.Number++
	var header [headerSize]byte
	binary.LittleEndian.PutUint64(header[indexOffset:], index)
	binary.LittleEndian.PutUint64(header[directoryOffset:], uint64(change.Directory))
	binary.LittleEndian.PutUint64(header[inodeOffset:], change.Inode)
	binary.LittleEndian.PutUint64(header[replacedFileOffset:], change.ReplacedFile)
	binary.LittleEndian.PutUint64(header[tenantOffset:], change.Tenant)
	binary.LittleEndian.PutUint32(header[numberOffset:], log.last.Number)
	header[kindOffset], header[typeOffset] = byte(change.Kind)|byte(status)<<statusShift, byte(change.Type>>typeShift)
	header[nameSizeOffset], header[oldNameSizeOffset] = byte(len(change.Name)), byte(len(change.OldName))
	tail := log.reserveSpace(headerSize + len(change.Name) + len(change.OldName))
	tail.records, tail.last = append(append(append(tail.records, header[:]...), change.Name...), change.OldName...), log.last
}

// reserveSpace returns the last segment, with room for size bytes.
func (log *Log) reserveSpace(size int) *segment {
	switch count := len(log.segments); {
	case count > 0 && len(log.segments[count-1].records)+size <= segmentSize:
	case count < MaxSize/segmentSize:
		log.segments = append(log.segments, segment{records: make([]byte, 0, segmentSize)})
	default:
		oldest := log.segments[0]
		if log.start.IsBefore(oldest.last) {
			log.start = oldest.last
		}
		log.segments = append(slices.Delete(log.segments, 0, 1), segment{records: oldest.records[:0]})
	}
	return &log.segments[len(log.segments)-1]
}

// GetDirectories returns the directory of each change that the last applied entry, which has index, has added or resolved. The result is valid until the next Add.
func (log *Log) GetDirectories(index uint64) []volume.InodeID {
	if log.last.Index != index {
		return nil
	}
	return log.lastDirectories
}

// HasAllAfter reports whether the log has every change after position.
func (log *Log) HasAllAfter(position Position) bool { return !position.IsBefore(log.start) }

// ScanAfter iterates over the records after position, in order. The log must not change meanwhile.
func (log *Log) ScanAfter(position Position) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		first := sort.Search(len(log.segments), func(index int) bool { return position.IsBefore(log.segments[index].last) })
		for _, current := range log.segments[first:] {
			for remaining := current.records; len(remaining) > 0; {
				size := headerSize + int(remaining[nameSizeOffset]) + int(remaining[oldNameSizeOffset])
				if record := Record(remaining[:size]); position.IsBefore(record.GetPosition()) && !yield(record) {
					return
				}
				remaining = remaining[size:]
			}
		}
	}
}

// Record is an encoded change. It is valid until the next Add.
type Record []byte

// GetPosition returns the position of the change.
func (record Record) GetPosition() Position {
	return Position{binary.LittleEndian.Uint64(record[indexOffset:]), binary.LittleEndian.Uint32(record[numberOffset:])}
}

// GetDirectory returns Change.Directory.
func (record Record) GetDirectory() volume.InodeID {
	return volume.InodeID(binary.LittleEndian.Uint64(record[directoryOffset:]))
}

// GetTenant returns Change.Tenant.
func (record Record) GetTenant() volume.TenantID {
	return volume.TenantID(binary.LittleEndian.Uint64(record[tenantOffset:]))
}

// Decode returns a copy of the change, without its position.
func (record Record) Decode() *metapb.DirectoryChange {
	names, nameSize := slices.Clone(record[headerSize:]), record[nameSizeOffset]
	return &metapb.DirectoryChange{
		Kind: metapb.ChangeKind(record[kindOffset] & kindMask), Name: names[:nameSize], OldName: names[nameSize:], Type: uint32(record[typeOffset]) << typeShift,
		Inode: binary.LittleEndian.Uint64(record[inodeOffset:]), ReplacedFile: binary.LittleEndian.Uint64(record[replacedFileOffset:]),
	}
}

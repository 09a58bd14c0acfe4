package raftgroup

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

const (
	// maxCachedLogSize bounds the entries of one group that stay in memory, in bytes.
	maxCachedLogSize = 8 << 20
	// entryOverhead is an upper bound of the encoded size of an entry without its data.
	entryOverhead = 32
)

func getEntrySize(entry *raftpb.Entry) uint64 { return uint64(len(entry.Data)) + entryOverhead }

// termRun says that the entries from firstIndex up to the next run have one term.
type termRun struct{ firstIndex, term uint64 }

// raftLog is the durable part of one replica's log. It
// reads the disk only for entries that have left its cache.
type raftLog struct {
	store Store
	group GroupID

	// The log holds the entries in (truncatedIndex, lastIndex].
	truncatedIndex, lastIndex uint64
	// terms covers [truncatedIndex, lastIndex].
	terms []termRun
	// size estimates the bytes in the log.
	size uint64
	// cache is a suffix of the log. Its elements are never overwritten, because Raft retains subslices.
	cache     []*raftpb.Entry
	cacheSize uint64
}

func loadRaftLog(store Store, group GroupID, record *raftgrouppb.ReplicaRecord) *raftLog {
	log := &raftLog{store: store, group: group}
	log.reset(record.TruncatedIndex, record.TruncatedTerm)
	log.lastIndex, log.size = store.GetLogExtent(group, record.TruncatedIndex)
	// Terms never decrease along the log, so binary searches find the runs.
	readTerm := func(index uint64) uint64 { return log.readEntries(index, index+1, 0)[0].GetTerm() }
	for first := log.truncatedIndex + 1; first <= log.lastIndex; {
		term := readTerm(first)
		log.terms = append(log.terms, termRun{first, term})
		first += uint64(sort.Search(int(log.lastIndex+1-first), func(offset int) bool { return readTerm(first+uint64(offset)) > term }))
	}
	return log
}

// reset empties the log, as of a snapshot at index and term.
func (log *raftLog) reset(index, term uint64) {
	*log = raftLog{store: log.store, group: log.group, truncatedIndex: index, lastIndex: index, terms: []termRun{{index, term}}}
}

// append records entries that have become durable. They replace any entries from their first index on.
func (log *raftLog) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if first := entries[0].GetIndex(); first <= log.lastIndex {
		log.cache, log.cacheSize = nil, 0
		log.terms = slices.DeleteFunc(log.terms, func(run termRun) bool { return run.firstIndex >= first })
	}
	for _, entry := range entries {
		if entry.GetTerm() != log.getLastTerm() {
			log.terms = append(log.terms, termRun{entry.GetIndex(), entry.GetTerm()})
		}
		log.size += getEntrySize(entry)
		log.cacheSize += getEntrySize(entry)
		log.lastIndex = entry.GetIndex()
	}
	log.cache = append(log.cache, entries...)
	log.evictThrough(0)
}

// evictThrough drops the cached entries up to index, and any beyond the size limit.
func (log *raftLog) evictThrough(index uint64) {
	for len(log.cache) > 0 && (log.cache[0].GetIndex() <= index || log.cacheSize > maxCachedLogSize) {
		log.cacheSize -= getEntrySize(log.cache[0])
		log.cache = log.cache[1:]
	}
	if len(log.cache) == 0 {
		log.cache = nil
	}
}

// truncateThrough forgets the entries up to index, which is in (truncatedIndex, lastIndex].
func (log *raftLog) truncateThrough(index uint64) {
	log.evictThrough(index)
	log.size = uint64(float64(log.size) * float64(log.lastIndex-index) / float64(log.lastIndex-log.truncatedIndex))
	log.truncatedIndex = index
	for len(log.terms) > 1 && log.terms[1].firstIndex <= index {
		log.terms = log.terms[1:]
	}
}

func (log *raftLog) getLastTerm() uint64 { return log.terms[len(log.terms)-1].term }

// FirstIndex implements raft.Storage.
func (log *raftLog) FirstIndex() (uint64, error) { return log.truncatedIndex + 1, nil }

// LastIndex implements raft.Storage.
func (log *raftLog) LastIndex() (uint64, error) { return log.lastIndex, nil }

// Term implements raft.Storage.
func (log *raftLog) Term(index uint64) (uint64, error) {
	if index < log.truncatedIndex {
		return 0, raft.ErrCompacted
	}
	if index > log.lastIndex {
		return 0, raft.ErrUnavailable
	}
	run := len(log.terms) - 1
	for log.terms[run].firstIndex > index {
		run--
	}
	return log.terms[run].term, nil
}

// getTerm returns the term at index, or 0 if the log does not know it.
func (log *raftLog) getTerm(index uint64) uint64 {
	term, _ := log.Term(index)
	return term
}

// Entries implements raft.Storage.
func (log *raftLog) Entries(start, end, maxSize uint64) ([]*raftpb.Entry, error) {
	if start <= log.truncatedIndex {
		return nil, raft.ErrCompacted
	}
	if end > log.lastIndex+1 {
		return nil, raft.ErrUnavailable
	}
	firstCached := log.lastIndex + 1 - uint64(len(log.cache))
	if start < firstCached {
		// A disk read delays every group, so it is kept short. Raft asks again for the rest.
		return log.readEntries(start, end, min(maxSize, maxMessageSize)), nil
	}
	entries := log.cache[start-firstCached : end-firstCached]
	size := uint64(0)
	for count, entry := range entries {
		if size += getEntrySize(entry); size > maxSize && count > 0 {
			return slices.Clip(entries[:count]), nil
		}
	}
	return slices.Clip(entries), nil
}

// readEntries reads at least one entry of [start, end) from the disk.
func (log *raftLog) readEntries(start, end, maxSize uint64) (entries []*raftpb.Entry) {
	size := uint64(0)
	log.store.ScanEntries(log.group, start, end, func(entry *raftpb.Entry) bool {
		if size += getEntrySize(entry); size > maxSize && len(entries) > 0 {
			return false
		}
		entries = append(entries, entry)
		return true
	})
	return entries
}

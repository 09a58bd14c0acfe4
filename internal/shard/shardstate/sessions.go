package shardstate

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// sessionResults is what makes one session's operations run exactly once.
type sessionResults struct {
	session      volume.SessionID
	lowWatermark uint64
	// results is in ascending order of sequences.
	results []sessionResult

	// These describe the difference to the store: unsavedCount of results are missing there, and obsoleteSequences remain.
	savedLowWatermark uint64
	unsavedCount      int
	obsoleteSequences []uint64
	isSaveDeferred    bool
}

type sessionResult struct {
	sequence uint64
	// result is shared with the store, and never modified.
	result  *metapb.OperationResult
	isSaved bool
}

func (stored *sessionResults) search(sequence uint64) (position int, isFound bool) {
	if count := len(stored.results); count == 0 || stored.results[count-1].sequence < sequence {
		return count, false // Most operations are their session's newest.
	}
	return slices.BinarySearchFunc(stored.results, sequence, func(other sessionResult, target uint64) int {
		return cmp.Compare(other.sequence, target)
	})
}

// find returns the result of sequence, or nil.
func (stored *sessionResults) find(sequence uint64) *metapb.OperationResult {
	if position, isFound := stored.search(sequence); isFound {
		return stored.results[position].result
	}
	return nil
}

// sessionTable holds the results of every session that has any. Only loadSessionTable reads their rows.
type sessionTable map[volume.SessionID]*sessionResults

func loadSessionTable(store kv.Reader) sessionTable {
	table := sessionTable{}
	getResults := func(key []byte) *sessionResults {
		return table.getResults(volume.SessionID(binary.BigEndian.Uint64(key[1:])))
	}
	store.Scan([]byte{lowWatermarkPrefix}, []byte{lowWatermarkPrefix + 1}, func(key, value []byte) bool {
		loaded := getResults(key)
		loaded.lowWatermark = binary.BigEndian.Uint64(value)
		loaded.savedLowWatermark = loaded.lowWatermark
		return true
	})
	store.Scan([]byte{resultPrefix}, []byte{resultPrefix + 1}, func(key, value []byte) bool {
		loaded, result := getResults(key), &metapb.OperationResult{}
		kv.Decode(key, value, result)
		loaded.results = append(loaded.results, sessionResult{binary.BigEndian.Uint64(key[len(key)-8:]), result, true})
		return true
	})
	return table
}

func (table sessionTable) getResults(session volume.SessionID) *sessionResults {
	found := table[session]
	if found == nil {
		found = &sessionResults{session: session}
		table[session] = found
	}
	return found
}

// raiseLowWatermark forgets the results below lowWatermark.
func (stored *sessionResults) raiseLowWatermark(store kv.Writer, lowWatermark uint64) {
	if lowWatermark <= stored.lowWatermark {
		return
	}
	stored.lowWatermark = lowWatermark
	count, _ := stored.search(lowWatermark)
	stored.deleteOldest(count)
	stored.deferSave(store)
}

func (stored *sessionResults) add(store kv.Writer, sequence uint64, result *metapb.OperationResult) {
	position, _ := stored.search(sequence)
	stored.results = slices.Insert(stored.results, position, sessionResult{sequence, result, false})
	stored.unsavedCount++
	stored.deferSave(store)
}

// deferSave lets the operations between two flushes share their writes.
func (stored *sessionResults) deferSave(store kv.Writer) {
	if !stored.isSaveDeferred {
		stored.isSaveDeferred = true
		kv.Defer(store, stored)
	}
}

// WriteRows implements kv.RowOwner.
func (stored *sessionResults) WriteRows(rows *kv.Rows) {
	const resultKeySize = 1 + 8 + 8
	buffer := make([]byte, 0, resultKeySize)
	switch key := appendSessionKey(buffer, lowWatermarkPrefix, stored.session); stored.lowWatermark {
	case stored.savedLowWatermark:
	case 0:
		rows.Delete(key)
	default:
		rows.Set(key, binary.BigEndian.AppendUint64(nil, stored.lowWatermark))
	}
	for _, sequence := range stored.obsoleteSequences {
		rows.Delete(stored.appendResultKey(buffer, sequence))
	}
	for position := len(stored.results) - 1; stored.unsavedCount > 0; position-- {
		if current := &stored.results[position]; !current.isSaved {
			current.isSaved = true
			stored.unsavedCount--
			rows.Put(stored.appendResultKey(buffer, current.sequence), current.result)
		}
	}
	stored.savedLowWatermark, stored.obsoleteSequences, stored.isSaveDeferred = stored.lowWatermark, stored.obsoleteSequences[:0], false
}

func (stored *sessionResults) deleteOldest(count int) {
	for _, oldest := range stored.results[:count] {
		if oldest.isSaved {
			stored.obsoleteSequences = append(stored.obsoleteSequences, oldest.sequence)
		} else {
			stored.unsavedCount--
		}
	}
	// Moving the others keeps the array, and costs no more than the deletions.
	if len(stored.results) <= 2*count {
		stored.results = slices.Delete(stored.results, 0, count)
	} else {
		clear(stored.results[:count])
		stored.results = stored.results[count:]
	}
}

func (stored *sessionResults) appendResultKey(buffer []byte, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(appendSessionKey(buffer, resultPrefix, stored.session), sequence)
}

// MayApply reports whether a later entry can still execute the operation of session with this sequence.
func (state *State) MayApply(session volume.SessionID, sequence uint64) bool {
	stored := state.sessions[session]
	return !state.IsFenced(session) && (stored == nil || sequence >= stored.lowWatermark && stored.find(sequence) == nil)
}

// GetResult returns the stored result of the operation of session with this sequence, or nil. The caller must not modify it.
func (state *State) GetResult(session volume.SessionID, sequence uint64) *metapb.OperationResult {
	if stored := state.sessions[session]; stored != nil {
		return stored.find(sequence)
	}
	return nil
}

func (state *State) deleteSessionResults(store kv.Writer, session volume.SessionID) {
	stored := state.sessions.getResults(session)
	stored.deleteOldest(len(stored.results))
	stored.lowWatermark = 0
	stored.deferSave(store)
	delete(state.sessions, session)
}

func encodeSessionKey(prefix byte, session volume.SessionID) []byte {
	return appendSessionKey(nil, prefix, session)
}

func appendSessionKey(buffer []byte, prefix byte, session volume.SessionID) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, prefix), uint64(session))
}

// sessionRange is the sessions from first to last, inclusive.
type sessionRange struct{ first, last volume.SessionID }

// sessionSet is the fenced sessions, as ascending ranges that do not touch.
// Session IDs are consecutive, so there is at most one range per live session.
type sessionSet []sessionRange

func loadSessionSet(store kv.Reader) sessionSet {
	var set sessionSet
	store.Scan([]byte{fencedPrefix}, []byte{fencedPrefix + 1}, func(key, value []byte) bool {
		set = append(set, sessionRange{volume.SessionID(binary.BigEndian.Uint64(key[1:])), volume.SessionID(binary.BigEndian.Uint64(value))})
		return true
	})
	return set
}

// find returns the position of the first range that does not end before session.
func (set *sessionSet) find(session volume.SessionID) int {
	return sort.Search(len(*set), func(position int) bool { return (*set)[position].last >= session })
}

func (set *sessionSet) contains(session volume.SessionID) bool {
	position := set.find(session)
	return position < len(*set) && (*set)[position].first <= session
}

func (set *sessionSet) add(store kv.Writer, session volume.SessionID) {
	if set.contains(session) {
		return
	}
	ranges, merged := *set, sessionRange{session, session}
	start := set.find(session)
	end := start
	if end < len(ranges) && ranges[end].first == session+1 {
		merged.last = ranges[end].last
		store.Delete(encodeSessionKey(fencedPrefix, ranges[end].first))
		end++
	}
	if start > 0 && ranges[start-1].last == session-1 {
		start--
		merged.first = ranges[start].first
	}
	*set = slices.Replace(ranges, start, end, merged)
	store.Set(encodeSessionKey(fencedPrefix, merged.first), binary.BigEndian.AppendUint64(nil, uint64(merged.last)))
}

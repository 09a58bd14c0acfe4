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

// maxResultCount bounds the stored results of one session. Further operations are blocked until its low watermark rises.
const maxResultCount = 64 << 10

// sessionResults is what makes one session's operations run exactly once. It is loaded on first use.
type sessionResults struct {
	session      volume.SessionID
	lowWatermark uint64
	// results is in ascending order of sequences.
	results []sessionResult
}

type sessionResult struct {
	sequence uint64
	// result is shared with the store, and never modified.
	result *metapb.OperationResult
}

func (stored *sessionResults) search(sequence uint64) (position int, isFound bool) {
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

func (state *State) getSessionResults(store kv.Reader, session volume.SessionID) *sessionResults {
	if loaded := state.sessions[session]; loaded != nil {
		return loaded
	}
	loaded := &sessionResults{session: session}
	if value, isFound := store.Get(encodeSessionKey(lowWatermarkPrefix, session)); isFound {
		loaded.lowWatermark = binary.BigEndian.Uint64(value)
	}
	store.Scan(loaded.encodeResultKey(loaded.lowWatermark), encodeSessionKey(resultPrefix, session+1), func(key, value []byte) bool {
		sequence, result := binary.BigEndian.Uint64(key[len(key)-8:]), &metapb.OperationResult{}
		kv.Decode(key, value, result)
		loaded.results = append(loaded.results, sessionResult{sequence, result})
		return true
	})
	state.sessions[session] = loaded
	return loaded
}

// raiseLowWatermark forgets the results below lowWatermark.
func (stored *sessionResults) raiseLowWatermark(store kv.Writer, lowWatermark uint64) {
	if lowWatermark <= stored.lowWatermark {
		return
	}
	stored.lowWatermark = lowWatermark
	kv.Set(store, encodeSessionKey(lowWatermarkPrefix, stored.session), binary.BigEndian.AppendUint64(nil, lowWatermark))
	count, _ := stored.search(lowWatermark)
	stored.deleteOldest(store, count)
}

func (stored *sessionResults) add(store kv.Writer, sequence uint64, result *metapb.OperationResult) {
	position, _ := stored.search(sequence)
	stored.results = slices.Insert(stored.results, position, sessionResult{sequence, result})
	kv.Put(store, stored.encodeResultKey(sequence), result)
}

func (stored *sessionResults) deleteOldest(store kv.Writer, count int) {
	for _, oldest := range stored.results[:count] {
		kv.Delete(store, stored.encodeResultKey(oldest.sequence))
	}
	// Moving the others keeps the array, and costs no more than the deletions.
	if len(stored.results) <= 2*count {
		stored.results = slices.Delete(stored.results, 0, count)
	} else {
		clear(stored.results[:count])
		stored.results = stored.results[count:]
	}
}

func (stored *sessionResults) encodeResultKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(encodeSessionKey(resultPrefix, stored.session), sequence)
}

func (state *State) deleteSessionResults(store kv.Writer, session volume.SessionID) {
	stored := state.getSessionResults(store, session)
	stored.deleteOldest(store, len(stored.results))
	if stored.lowWatermark != 0 {
		store.Delete(encodeSessionKey(lowWatermarkPrefix, session))
	}
	delete(state.sessions, session)
}

func encodeSessionKey(prefix byte, session volume.SessionID) []byte {
	const resultKeySize = 1 + 8 + 8
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, resultKeySize), prefix), uint64(session))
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

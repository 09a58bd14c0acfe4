package shardstate

import (
	"encoding/binary"
	"time"

	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
)

// shardClock is the time that the last entry has given to its changes, in Unix nanoseconds.
//
// An entry has the time at which it was sent, and a fault can delay it while other regions read the previous state. Each region
// renews its lease through the log, so a clock that follows all entries is never far behind those reads.
type shardClock int64

// storedClock lets the entries between two flushes share one write of the clock. Only loadClock reads its row.
type storedClock struct {
	shardClock
	isSaveDeferred bool
}

// loadClock scans, because a cache would remember the result of Get, and never sees deferred rows.
func loadClock(store kv.Reader) (clock storedClock) {
	store.Scan([]byte{clockPrefix}, []byte{clockPrefix, 0}, func(_, value []byte) bool {
		clock.shardClock = shardClock(binary.BigEndian.Uint64(value))
		return false
	})
	return clock
}

// WriteRows implements kv.RowOwner.
func (clock *storedClock) WriteRows(rows *kv.Rows) {
	clock.isSaveDeferred = false
	rows.Set([]byte{clockPrefix}, binary.BigEndian.AppendUint64(nil, uint64(clock.shardClock)))
}

// getNext returns the clock after an entry with entryTime. It is later than clock, unless the entry is behind by more than
// namespace.MaxClockOffset. So one wrong wall clock governs the entries of no other node.
func (clock shardClock) getNext(entryTime int64) shardClock {
	if lag := clock.getTime().Sub(time.Unix(0, entryTime)); lag < 0 || lag > namespace.MaxClockOffset {
		return shardClock(entryTime)
	}
	return clock + 1
}

func (clock shardClock) getTime() time.Time { return time.Unix(0, int64(clock)) }

// advanceClock precedes the changes of an entry.
func (state *State) advanceClock(store kv.Writer, entryTime int64) {
	if !state.Version.HasShardClock() {
		return
	}
	clock := &state.clock
	if clock.shardClock = clock.getNext(entryTime); !clock.isSaveDeferred {
		clock.isSaveDeferred = true
		kv.Defer(store, clock)
	}
}

// getChangeTime returns the time that the entry gives to inodes. Timeouts use getTime, since they compare readings of one region's clock.
func (apply *application) getChangeTime() time.Time {
	if apply.Version.HasShardClock() {
		return apply.clock.getTime()
	}
	return apply.getTime()
}

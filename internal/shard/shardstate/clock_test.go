package shardstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const clockTestInode = 100

var clockStartTime = time.Unix(1e9, 0)

func encodeOffset(offset time.Duration) *metapb.Timestamp {
	instant := clockStartTime.Add(offset)
	return &metapb.Timestamp{Seconds: instant.Unix(), Nanoseconds: uint32(instant.Nanosecond())}
}

// writeAt applies an append that was called at callTime and sent at entryTime. All times count from clockStartTime.
func (f *fixture) writeAt(create *metapb.Create, callTime, entryTime time.Duration) (modifyTime, changeTime time.Duration) {
	entry := f.newAppend(clockTestInode, create)
	entry.UnixNanoseconds = clockStartTime.Add(entryTime).UnixNano()
	entry.GetOperation().GetNamespace().GetWrite().Attributes = &metapb.AttributeChange{ModifyTime: encodeOffset(callTime), ChangeTime: encodeOffset(callTime)}
	require.Zero(f.t, f.apply(entry).Operation.Namespace.Errno)
	attributes, _ := namespace.GetAttributes(f.store, clockTestInode)
	decodeOffset := func(timestamp *metapb.Timestamp) time.Duration {
		return time.Unix(timestamp.Seconds, int64(timestamp.Nanoseconds)).Sub(clockStartTime)
	}
	return decodeOffset(attributes.ModifyTime), decodeOffset(attributes.ChangeTime)
}

// applyUnrelatedAt applies an entry of another region, and then reloads the state.
func (f *fixture) applyUnrelatedAt(entryTime time.Duration) {
	entry := newFence()
	entry.Region, entry.UnixNanoseconds = 1, clockStartTime.Add(entryTime).UnixNano()
	f.apply(entry)
	f.reloadState()
}

func TestEntriesShareTheWriteOfTheClock(t *testing.T) {
	base := kv.NewMemory()
	cache := kv.NewCache(base, 1<<20)
	state, err := shardstate.Load(0, cache)
	require.NoError(t, err)
	entry := &metapb.LogEntry{ClusterVersion: uint32(volume.LatestClusterVersion), Kind: &metapb.LogEntry_Command{Command: &metapb.Command{}}}
	state.Apply(cache, 1, entry)
	cache.StartFlush().WriteTo(base)
	previousRows := listRows(base)

	entry.UnixNanoseconds = clockStartTime.UnixNano()
	state.Apply(cache, 2, entry)
	require.Zero(t, cache.GetDirtySize())
	cache.StartFlush().WriteTo(base)
	require.NotEqual(t, previousRows, listRows(base))
}

func TestWriteTimesFollowTheShardClock(t *testing.T) {
	const second = time.Second
	// Each file was created at 0, and an unrelated entry at otherTime precedes the write.
	for name, test := range map[string]struct{ otherTime, callTime, entryTime, expectedModifyTime, expectedChangeTime time.Duration }{
		"no delay":                     {second, second, 2 * second, second, 2 * second},
		"delayed entry":                {5 * second, second, second, second, 5*second + 1},
		"call before the last change":  {5 * second, -second, -second, 5*second + 1, 5*second + 1},
		"client slightly ahead":        {second, 3 * second, 2 * second, 3 * second, 3 * second},
		"client far ahead":             {second, time.Hour, 2 * second, time.Hour, 2 * second},
		"other region's clock is fast": {time.Hour, second, 2 * second, second, 2 * second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeAt(&metapb.Create{Directory: root, Name: []byte("file")}, 0, 0)
			f.applyUnrelatedAt(test.otherTime)
			modifyTime, changeTime := f.writeAt(nil, test.callTime, test.entryTime)
			require.Equal(t, test.expectedModifyTime, modifyTime)
			require.Equal(t, test.expectedChangeTime, changeTime)
			_, laterChangeTime := f.writeAt(nil, test.callTime, test.entryTime)
			require.Greater(t, laterChangeTime, changeTime)
		})
	}
}

func TestOnlyADelayedCreateLosesTheChangeTimeOfItsOpen(t *testing.T) {
	for delay, expectedChangeTime := range map[time.Duration]time.Duration{100 * time.Millisecond: 0, time.Second: time.Second + 1} {
		f := newFixture(t)
		f.applyUnrelatedAt(delay)
		_, changeTime := f.writeAt(&metapb.Create{Directory: root, Name: []byte("file")}, 0, 0)
		require.Equal(t, expectedChangeTime, changeTime)
	}
}

func TestOnlyANamedTimeLowersTheModifyTime(t *testing.T) {
	const second = time.Second
	// Each call is at 1 s, and commits after a write of 2 s.
	for namedTime, expectedTime := range map[time.Duration]time.Duration{second: 2*second + 1, second / 2: second / 2} {
		f := newFixture(t)
		f.writeAt(&metapb.Create{Directory: root, Name: []byte("file")}, 2*second, 2*second)
		change := &metapb.AttributeChange{AccessTime: encodeOffset(namedTime), ModifyTime: encodeOffset(namedTime), ChangeTime: encodeOffset(second)}
		entry := f.newChange(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: &metapb.Write{Inode: clockTestInode, Attributes: change}}})
		entry.UnixNanoseconds = clockStartTime.Add(second).UnixNano()
		require.Zero(t, f.apply(entry).Operation.Namespace.Errno)
		attributes, _ := namespace.GetAttributes(f.store, clockTestInode)
		require.Equal(t, encodeOffset(expectedTime).String(), attributes.ModifyTime.String())
		require.Equal(t, encodeOffset(expectedTime).String(), attributes.AccessTime.String())
	}
}

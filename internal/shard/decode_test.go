package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

func TestOnlyAnUnchangedAppendedEntryIsReused(t *testing.T) {
	newEntry := func(index, proposal uint64) raftgroup.Entry {
		data, err := (&metapb.LogEntry{Proposal: proposal}).MarshalVT()
		require.NoError(t, err)
		return raftgroup.Entry{Index: index, Term: 1, Data: data}
	}
	appended := DecodeAppended(0, []raftgroup.Entry{newEntry(1, 10), newEntry(3, 30), newEntry(4, 40), newEntry(6, 60)})
	committed := DecodeCommitted([]raftgroup.Entry{newEntry(2, 20), newEntry(3, 30), newEntry(4, 41), newEntry(5, 60)}, appended)
	for position, expected := range []uint64{20, 30, 41, 60} {
		require.Equal(t, expected, committed.decoded[position].Proposal)
	}
	require.Same(t, appended[1].LogEntry, committed.decoded[1].LogEntry)
	require.NotSame(t, appended[3].LogEntry, committed.decoded[3].LogEntry)
}

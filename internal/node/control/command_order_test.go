package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

func TestSupersededCommandIsRefused(t *testing.T) {
	const entryIndex = 100
	f := newStateFixture(t)
	applyChange := func(startIndex uint64, change *controlpb.SnapshotChange) controlpb.Outcome {
		command := newSnapshotCommand(change)
		command.StartIndex = startIndex
		outcome := f.applyOrderedCommand(f.store, testTerm, entryIndex, command).GetOutcome()
		f.state = loadState(f.store)
		return outcome
	}
	setSchedule := func(startIndex uint64, keepCount uint32) controlpb.Outcome {
		schedule := &controlpb.SnapshotSchedule{Name: "hourly", IntervalSeconds: 3600, KeepCount: keepCount}
		return applyChange(startIndex, &controlpb.SnapshotChange{Kind: &controlpb.SnapshotChange_SetSchedule{SetSchedule: schedule}})
	}
	allocate := func(startIndex, number uint64, name string) controlpb.Outcome {
		record := &controlpb.SnapshotRecord{Id: &metapb.SnapshotID{Number: number, Nonce: 1}, Name: name, Term: testTerm}
		return applyChange(startIndex, &controlpb.SnapshotChange{Kind: &controlpb.SnapshotChange_Allocate{Allocate: record}})
	}

	f.apply(&controlpb.Command{ClusterVersion: uint32(volume.ClusterVersion4)})
	require.Equal(t, outcomeDone, setSchedule(20, 1))
	require.Equal(t, outcomeDone, setSchedule(10, 2), "version 4 ignores start indexes")
	require.Empty(t, f.shared.LastStartIndexes)

	f.apply(&controlpb.Command{ClusterVersion: uint32(volume.ClusterVersion5)})
	require.Equal(t, outcomeDone, setSchedule(20, 0))
	require.Equal(t, outcomeSuperseded, setSchedule(10, 1))
	require.Empty(t, f.snapshots.Schedules)

	require.Equal(t, outcomeDone, allocate(10, 1, "first"), "a schedule supersedes no snapshot")
	deletion := &controlpb.SnapshotChange{Kind: &controlpb.SnapshotChange_Delete{Delete: f.snapshots.Snapshots[0].Id}}
	require.Equal(t, outcomeDone, applyChange(30, deletion))
	require.Equal(t, outcomeSuperseded, allocate(11, 2, "first"))
	require.Equal(t, outcomeDone, allocate(11, 2, "second"))

	require.Equal(t, outcomeDone, setSchedule(entryIndex+50, 1))
	require.Equal(t, outcomeDone, setSchedule(entryIndex+1, 2), "a future start index blocks no change")
}

package control

import (
	"cmp"
	"slices"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// snapshotsKey: a SnapshotList. It is absent until the first change.
const snapshotsKey = kv.SnapshotBase

const (
	snapshotCreating = controlpb.SnapshotState_SNAPSHOT_STATE_CREATING
	snapshotSealed   = controlpb.SnapshotState_SNAPSHOT_STATE_SEALED
	snapshotReady    = controlpb.SnapshotState_SNAPSHOT_STATE_READY
	snapshotDeleting = controlpb.SnapshotState_SNAPSHOT_STATE_DELETING
	snapshotRemoved  = controlpb.SnapshotState_SNAPSHOT_STATE_REMOVED
)

// snapshotTable is the snapshots' part of the state. Apply changes a copy, so a list is immutable once others see it.
type snapshotTable struct{ *controlpb.SnapshotList }

func loadSnapshotTable(store kv.Reader) snapshotTable {
	table := snapshotTable{&controlpb.SnapshotList{}}
	kv.GetMessage(store, []byte{snapshotsKey}, table.SnapshotList)
	return table
}

// applySnapshotChange executes change, which is an entry of the given Raft term.
func (state *state) applySnapshotChange(store kv.Writer, term uint64, change *controlpb.SnapshotChange) *controlpb.CommandResult {
	result := &controlpb.CommandResult{}
	if !state.getVersion().HasSnapshots() {
		return result
	}
	if change.GetKind() != nil {
		table := snapshotTable{state.snapshots.CloneVT()}
		switch kind := change.Kind.(type) {
		case *controlpb.SnapshotChange_Allocate:
			result.Outcome = table.allocate(term, kind.Allocate)
		case *controlpb.SnapshotChange_Transition:
			table.applyTransition(kind.Transition)
		case *controlpb.SnapshotChange_Delete:
			if record := table.findByID(kind.Delete); record != nil {
				record.State = snapshotDeleting
			}
		case *controlpb.SnapshotChange_SetSchedule:
			result.Outcome = table.setSchedule(kind.SetSchedule)
		}
		state.snapshots = table
		kv.SetMessage(store, []byte{snapshotsKey}, table.SnapshotList)
	}
	result.Snapshots = state.snapshots.SnapshotList
	return result
}

func (table snapshotTable) findByID(id *metapb.SnapshotID) *controlpb.SnapshotRecord {
	for _, record := range table.GetSnapshots() {
		if record.Id.IsEqual(id) {
			return record
		}
	}
	return nil
}

// listNamedSnapshots returns the snapshots that are not being deleted.
func (table snapshotTable) listNamedSnapshots() []*controlpb.SnapshotRecord {
	return slices.DeleteFunc(slices.Clone(table.GetSnapshots()), func(record *controlpb.SnapshotRecord) bool {
		return record.State == snapshotDeleting
	})
}

func (table snapshotTable) findSchedule(name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(table.Schedules, name, func(schedule *controlpb.SnapshotSchedule, name string) int {
		return cmp.Compare(schedule.Name, name)
	})
}

// allocate applies only in the term of the leader that proposed it, so each number has one coordinator.
func (table snapshotTable) allocate(term uint64, record *controlpb.SnapshotRecord) controlpb.Outcome {
	switch {
	case record.GetTerm() != term || !record.GetId().IsValid() || record.Id.Number <= table.LastNumber ||
		table.FindByName(record.Name) != nil:
		return outcomeVersionConflict
	case len(table.listNamedSnapshots()) >= volume.MaxSnapshotCount:
		return outcomeLimitReached
	}
	table.LastNumber, record.State = record.Id.Number, snapshotCreating
	table.Snapshots = append(table.Snapshots, record)
	return outcomeDone
}

func (table snapshotTable) applyTransition(transition *controlpb.SnapshotTransition) {
	record := table.findByID(transition.GetId())
	if record == nil || record.State != transition.ExpectedState || transition.State <= record.State {
		return
	}
	record.State = transition.State
	scheduleIndex, isScheduled := table.findSchedule(record.Schedule)
	switch record.State {
	case snapshotSealed:
		if record.InodeCount, record.ByteCount = transition.InodeCount, transition.ByteCount; isScheduled {
			table.Schedules[scheduleIndex].LastUnixNanoseconds = record.UnixNanoseconds
		}
	case snapshotReady:
		if isScheduled {
			table.applyRetention(table.Schedules[scheduleIndex])
		}
	case snapshotRemoved:
		table.Snapshots = slices.DeleteFunc(table.Snapshots, func(other *controlpb.SnapshotRecord) bool { return other == record })
	}
}

// applyRetention deletes a schedule's snapshots by count and not by age, so neither a clock nor an outage can delete the last ones.
func (table snapshotTable) applyRetention(schedule *controlpb.SnapshotSchedule) {
	var readyCount uint32
	for _, record := range slices.Backward(table.Snapshots) {
		if record.Schedule == schedule.Name && record.State == snapshotReady {
			if readyCount++; readyCount > schedule.KeepCount {
				record.State = snapshotDeleting
			}
		}
	}
}

func (table snapshotTable) setSchedule(schedule *controlpb.SnapshotSchedule) controlpb.Outcome {
	schedules := slices.Clone(table.Schedules)
	index, isFound := table.findSchedule(schedule.GetName())
	added := &controlpb.SnapshotSchedule{
		Name: schedule.GetName(), IntervalSeconds: schedule.GetIntervalSeconds(), KeepCount: schedule.GetKeepCount(),
	}
	if isFound {
		added.LastUnixNanoseconds = schedules[index].LastUnixNanoseconds
		schedules = slices.Delete(schedules, index, index+1)
	}
	if added.KeepCount > 0 {
		schedules = slices.Insert(schedules, index, added)
	}
	var keptCount uint64
	for _, other := range schedules {
		keptCount += uint64(other.KeepCount)
	}
	if len(schedules) > volume.MaxScheduleCount || keptCount > volume.MaxScheduledSnapshotCount {
		return outcomeLimitReached
	}
	table.Schedules = schedules
	return outcomeDone
}

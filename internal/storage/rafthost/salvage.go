package rafthost

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

// A salvage needs no more space than the corrupt state database had, plus one part. It copies the keys in ascending order, a part at a
// time, and while space is short it deletes the source's tables that end before its cursor. Each part takes three steps, and a crash
// after any of them is safe:
//
//  1. The part is ingested. If it is damaged, all of its group is removed from the copy instead.
//  2. The cursor is stored in the marker file.
//  3. Tables are deleted.
//
// No replica starts before the marker is removed, so none sees an incomplete group. A group's first key is its applied state,
// without which its state counts as lost. So a group whose beginning has been removed from the copy is never taken for complete.

// salvagePartDivisor divides the size of a memtable to give that of the pairs in one part.
const salvagePartDivisor = 4

// isDamage is false for nil, and for failures that say nothing about the files, such as a lack of memory or of descriptors.
func isDamage(err error) bool {
	return err != nil && (!errors.As(err, new(syscall.Errno)) || disk.IsFileDamaged(err))
}

type salvage struct {
	store *storage
	// source is nil while it is closed.
	source *pebble.DB
	// cursor is the first key that is still to be copied.
	cursor []byte
	// lastKeys holds the highest key that each table file of the source may provide, by the file's name.
	lastKeys map[string][]byte
}

// salvageStates precedes every replica's start.
func (store *storage) salvageStates() error {
	return store.runIfExists(salvageMarkerName, func() error {
		job := &salvage{store: store}
		err := job.loadCursor()
		for err == nil && job.cursor[0] <= byte(raftgroup.ControlGroup) {
			err = job.moveNextPart()
		}
		if err := errors.Join(err, job.closeSource()); err != nil {
			return err
		}
		return store.removeMarker(salvageMarkerName)
	})
}

func (job *salvage) loadCursor() error {
	marker, err := job.store.config.FileSystem.Open(job.store.getPath(salvageMarkerName))
	if err != nil {
		return err
	}
	if job.cursor, err = io.ReadAll(marker); len(job.cursor) == 0 {
		job.cursor = getStateSpan(0).Start
	}
	return errors.Join(err, marker.Close())
}

func (job *salvage) saveCursor() error {
	fileSystem, path := job.store.config.FileSystem, job.store.getPath(stagingDirectoryName, salvageMarkerName)
	marker, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = marker.Write(bytes.Clone(job.cursor)) // A vfs.File may modify its argument.
	if err := errors.Join(err, marker.Sync(), marker.Close()); err != nil {
		return err
	}
	return errors.Join(fileSystem.Rename(path, job.store.getPath(salvageMarkerName)), job.store.syncDirectory())
}

func (job *salvage) moveNextPart() error {
	store, group := job.store, raftgroup.GroupID(job.cursor[0])
	if err := job.openSource(); isDamage(err) {
		store.config.Logger.Error("no further state is readable; rebuilding the remaining replicas from their peers", "error", err)
		job.cursor = getStateSpan(raftgroup.ControlGroup).End
		return store.exciseState(group)
	} else if err != nil {
		return err
	}
	isChanged, err := job.copyPart(group)
	if err != nil || !isChanged {
		return err
	}
	if err := job.saveCursor(); err != nil || !store.measureSpace().IsShort() {
		return err
	}
	return job.deleteCopiedTables()
}

func (job *salvage) openSource() (err error) {
	if job.source != nil {
		return nil
	}
	options := job.store.newStateOptions()
	options.ReadOnly, options.DisableConsistencyCheck, options.DisableTableStats = true, true, true
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}} // The default is fatal.
	if job.source, err = pebble.Open(job.store.getPath(quarantineDirectoryName, stateDirectoryName), options); err == nil && job.lastKeys == nil {
		job.listTables()
	}
	return err
}

func (job *salvage) closeSource() error {
	source := job.source
	if job.source = nil; source == nil {
		return nil
	}
	return source.Close()
}

// listTables sets lastKeys. Several virtual tables can share a file.
func (job *salvage) listTables() {
	job.lastKeys = make(map[string][]byte)
	for start := job.cursor; start[0] <= byte(raftgroup.ControlGroup); start = []byte{start[0] + 1} {
		// This fails only for a group with a missing file, which cannot be copied and therefore needs none of its tables.
		levels, _ := job.source.SSTables(pebble.WithKeyRangeFilter(start, []byte{start[0] + 1}))
		for _, table := range slices.Concat(levels...) {
			if name := table.BackingSSTNum.String() + ".sst"; bytes.Compare(table.Largest.UserKey, job.lastKeys[name]) > 0 {
				job.lastKeys[name] = table.Largest.UserKey
			}
		}
	}
}

// copyPart advances the cursor, at most to the end of group, and reports whether that has changed the copy.
func (job *salvage) copyPart(group raftgroup.GroupID) (isChanged bool, err error) {
	store, end := job.store, getStateSpan(group).End
	tables, next := &tableWriter{store: store, group: group}, end
	var writeError error
	iterator, readError := job.source.NewIter(&pebble.IterOptions{LowerBound: job.cursor, UpperBound: end})
	if readError == nil {
		partSize := uint64(0)
		for isValid := iterator.First(); isValid && writeError == nil; isValid = iterator.Next() {
			if partSize >= store.config.Limits.MemTableSize/salvagePartDivisor {
				next = bytes.Clone(iterator.Key())
				break
			}
			value, err := iterator.ValueAndErr()
			if err != nil {
				break // Close returns err.
			}
			writeError = tables.addPair(iterator.Key(), value)
			partSize += uint64(len(iterator.Key()) + len(value))
		}
		readError = iterator.Close()
	}
	writeError = errors.Join(writeError, tables.finishTable())
	if isDamage(readError) {
		store.config.Logger.Error("the state of a group is corrupt; rebuilding its replica from its peers", "group", group.String(), "error", readError)
		for _, path := range tables.paths {
			writeError = errors.Join(writeError, store.config.FileSystem.Remove(path))
		}
		job.cursor = end
		return true, errors.Join(writeError, store.exciseState(group))
	}
	job.cursor = next
	if err := errors.Join(readError, writeError); err != nil || len(tables.paths) == 0 {
		return false, err
	}
	return true, store.state.Ingest(context.Background(), tables.paths)
}

func (job *salvage) deleteCopiedTables() error {
	for _, name := range slices.Sorted(maps.Keys(job.lastKeys)) {
		if bytes.Compare(job.lastKeys[name], job.cursor) >= 0 {
			continue
		}
		// Pebble keeps the files open, which would keep their space.
		err := errors.Join(job.closeSource(), job.store.config.FileSystem.RemoveAll(job.store.getPath(quarantineDirectoryName, stateDirectoryName, name)))
		if err != nil {
			return err
		}
		delete(job.lastKeys, name)
	}
	return nil
}

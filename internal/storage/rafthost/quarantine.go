package rafthost

import (
	"context"
	"errors"
	"os"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

// Rebuilding a replica needs both other replicas of its group, so corruption costs as few replicas as possible. A corrupt state
// database is replaced by a copy of the groups that are still readable; a group whose state is then missing rejoins.
// A corrupt log database has lost votes, so both are replaced by empty ones, and disk validation treats the node like one with a wiped disk.

// Marker files in Config.Directory. Each is removed after its step, which can therefore be repeated after a crash.
const (
	// corruptMarkerName makes the next Open quarantine both databases.
	corruptMarkerName = "CORRUPT"
	// corruptStateMarkerName makes it quarantine the state database, and then becomes salvageMarkerName.
	corruptStateMarkerName = "CORRUPT-STATE"
	// salvageMarkerName makes it copy the readable groups out of the quarantine.
	salvageMarkerName = "SALVAGE"
)

// classifyOpenError joins corruption to an error of pebble.Open that means damaged files.
func classifyOpenError(err, corruption error) error {
	// A damaged manifest makes Pebble look for files that it has deleted, and a lost format marker gives ErrDBNotPristine.
	// It has no error value for a table of the wrong size, or for another comparer or merger in its OPTIONS file.
	if pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) ||
		errors.Is(err, kv.ErrBatchesMissing) || strings.Contains(err.Error(), "object size mismatch") || strings.Contains(err.Error(), "name from file") {
		return errors.Join(corruption, err)
	}
	return err
}

func (store *storage) markCorruption(cause error) error {
	name := corruptMarkerName
	if errors.Is(cause, errStateCorruption) {
		name = corruptStateMarkerName
	}
	marker, err := store.config.FileSystem.Create(store.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(marker.Sync(), marker.Close(), store.syncDirectory())
}

func (store *storage) syncDirectory() error {
	return disk.SyncDirectory(store.config.FileSystem, store.config.Directory)
}

// runIfExists calls step if Config.Directory has an entry with this name.
func (store *storage) runIfExists(name string, step func() error) error {
	if _, err := store.config.FileSystem.Stat(store.getPath(name)); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return step()
}

func (store *storage) removeMarker(name string) error {
	return errors.Join(store.config.FileSystem.RemoveAll(store.getPath(name)), store.syncDirectory())
}

func (store *storage) quarantineMarkedDatabases() error {
	err := store.runIfExists(corruptStateMarkerName, func() error {
		if err := store.quarantineDatabases(stateDirectoryName); err != nil {
			return err
		}
		return errors.Join(store.config.FileSystem.Rename(store.getPath(corruptStateMarkerName), store.getPath(salvageMarkerName)), store.syncDirectory())
	})
	if err != nil {
		return err
	}
	return store.runIfExists(corruptMarkerName, func() error {
		if err := errors.Join(store.removeMarker(salvageMarkerName), store.quarantineDatabases(logDirectoryName, stateDirectoryName)); err != nil {
			return err
		}
		return store.removeMarker(corruptMarkerName)
	})
}

func (store *storage) quarantineDatabases(names ...string) error {
	fileSystem, quarantine := store.config.FileSystem, store.getPath(quarantineDirectoryName)
	store.config.Logger.Warn("rebuilding the metadata store", "databases", names, "quarantine", quarantine)
	if err := makeSyncedDirectory(fileSystem, quarantine); err != nil {
		return err
	}
	for _, name := range names {
		target := store.getPath(quarantineDirectoryName, name)
		err := store.runIfExists(name, func() error {
			return errors.Join(fileSystem.RemoveAll(target), fileSystem.Rename(store.getPath(name), target))
		})
		if err != nil {
			return err
		}
	}
	return errors.Join(disk.SyncDirectory(fileSystem, quarantine), store.syncDirectory())
}

// isDamage is false for nil, and for failures that say nothing about the files, such as a lack of memory or of descriptors.
func isDamage(err error) bool {
	return err != nil && (!errors.As(err, new(syscall.Errno)) || disk.IsFileDamaged(err))
}

// salvageStates precedes every replica's start.
func (store *storage) salvageStates() error {
	return store.runIfExists(salvageMarkerName, func() error {
		options := store.newStateOptions()
		options.ReadOnly, options.DisableConsistencyCheck, options.DisableTableStats = true, true, true
		options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}} // The default is fatal.
		source, err := pebble.Open(store.getPath(quarantineDirectoryName, stateDirectoryName), options)
		if isDamage(err) {
			store.config.Logger.Error("no state is readable; rebuilding all replicas from their peers", "error", err)
			return store.removeMarker(salvageMarkerName)
		} else if err != nil {
			return err
		}
		for group := 0; group <= int(raftgroup.ControlGroup) && err == nil; group++ {
			err = store.salvageState(source, raftgroup.GroupID(group))
		}
		if err := errors.Join(err, source.Close()); err != nil {
			return err
		}
		return store.removeMarker(salvageMarkerName)
	})
}

// salvageState copies all of a group's state, or nothing if a part of it is damaged.
func (store *storage) salvageState(source *pebble.DB, group raftgroup.GroupID) error {
	span, tables := getStateSpan(group), &tableWriter{store: store, group: group}
	var writeError error
	iterator, readError := source.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if readError == nil {
		for isValid := iterator.First(); isValid && writeError == nil; isValid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				break // Close returns err.
			}
			writeError = tables.addPair(iterator.Key(), value)
		}
		readError = iterator.Close()
	}
	writeError = errors.Join(writeError, tables.finishTable())
	if isDamage(readError) {
		store.config.Logger.Error("the state of a group is corrupt; rebuilding its replica from its peers", "group", group.String(), "error", readError)
		for _, path := range tables.paths {
			writeError = errors.Join(writeError, store.config.FileSystem.Remove(path))
		}
		return writeError
	}
	if err := errors.Join(readError, writeError); err != nil || len(tables.paths) == 0 {
		return err
	}
	_, err := store.state.IngestAndExcise(context.Background(), tables.paths, nil, nil, span)
	return err
}

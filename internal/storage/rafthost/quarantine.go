package rafthost

import (
	"errors"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/storage/kv"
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
	// salvageMarkerName makes it copy the readable groups out of the quarantine, from the key that the file holds.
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
		// The copy of an unfinished salvage may end inside a group, so it must never be the source of another.
		// The salvage continues into an empty database, and what it had copied counts as lost.
		return store.runIfExists(salvageMarkerName, func() error {
			if err := errors.Join(store.config.FileSystem.RemoveAll(store.getPath(stateDirectoryName)), store.syncDirectory()); err != nil {
				return err
			}
			return store.removeMarker(corruptStateMarkerName)
		})
	})
	if err != nil {
		return err
	}
	err = store.runIfExists(corruptStateMarkerName, func() error {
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

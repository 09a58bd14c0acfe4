package backup_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/backup"
	"github.com/kivane/kivo/internal/tools/backup/objectstore/storetest"
)

var errKilled = errors.New("the process is dead")

// killAfterWrites returns a view of store that fails every call from the write after writeCount on.
func killAfterWrites(store *storetest.Memory, writeCount int64) *storetest.Memory {
	var count atomic.Int64
	return store.WithHook(func(isWrite bool, _ string) error {
		if isWrite && count.Add(1) > writeCount || count.Load() > writeCount {
			return errKilled
		}
		return nil
	})
}

// writeFiles writes count files, each in a directory of its own.
func (f *fixture) writeFiles(count int) {
	for index := range count {
		require.NoError(f.t, errors.Join(f.admin.MkdirAll(f.t.Context(), fmt.Sprint(index), 0o755), f.writeAt(fmt.Sprint(index, "/file"), 0, 100<<10)))
	}
}

func TestCreateThatIsKilledAtAnyWriteLosesNothingAndResumes(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const fileCount = 3
		f.writeFiles(fileCount)
		resumedCount := 0
		for writeCount, err := int64(0), errKilled; err != nil; writeCount++ {
			f.store = storetest.NewMemory()
			first, _ := f.createBackup(backup.CreateOptions{})
			expected := summarizeSnapshot(t, f.admin, first.SnapshotName)
			f.writeFiles(fileCount)
			target := f.openRepository(killAfterWrites(f.store, writeCount))
			if _, err = backup.Create(t.Context(), f.admin, target, backup.CreateOptions{CheckpointInterval: 1}, &backup.Progress{}); err != nil {
				require.ErrorIs(t, err, errKilled)
			}
			_, pruneErr := f.prune(f.store, 0)
			require.NoError(t, pruneErr)
			created, progress := f.createBackup(backup.CreateOptions{})
			if size := progress.Bytes.Load(); size < fileCount*100<<10 && strings.HasSuffix(created.Name, "-3") && len(f.listBackups()) == 2 {
				resumedCount++
			}
			require.Equal(t, expected, summarizeBackup(t, f.openBackup(f.store, first.Name)))
			require.Equal(t, summarizeSnapshot(t, f.admin, created.SnapshotName), summarizeBackup(t, f.openBackup(f.store, created.Name)))
		}
		require.Positive(t, resumedCount, "no run reused the data of the killed one")
	})
}

func (f *fixture) listBackups() (names []string) {
	catalog, err := f.openRepository(f.store).ReadCatalog(f.t.Context())
	require.NoError(f.t, err)
	for _, stored := range catalog.Backups {
		names = append(names, stored.Name)
	}
	return names
}

// createMostlyDeadPack makes two backups. The second needs one of the files of the first's pack.
func (f *fixture) createMostlyDeadPack() (expected map[string]inodeSummary) {
	f.writeFiles(6)
	f.createBackup(backup.CreateOptions{})
	f.writeFiles(5)
	created, _ := f.createBackup(backup.CreateOptions{})
	return summarizeSnapshot(f.t, f.admin, created.SnapshotName)
}

func TestPruneThatIsKilledAtAnyWriteLosesNothing(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		expected := f.createMostlyDeadPack()
		for writeCount, err := int64(0), errKilled; err != nil; writeCount++ {
			store := f.store.Clone()
			if _, err = f.prune(killAfterWrites(store, writeCount), 1); err != nil {
				require.ErrorIs(t, err, errKilled)
			}
			require.Equal(t, expected, summarizeBackup(t, f.openBackup(store, backup.LatestName)))
			_, pruneErr := f.prune(store, 1)
			require.NoError(t, pruneErr)
			require.Equal(t, expected, summarizeBackup(t, f.openBackup(store, backup.LatestName)))
			require.Less(t, getStoreSize(store), 700<<10)
		}
	})
}

func TestPruneBeforeEachRequestOfCreateLosesNothing(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.createMostlyDeadPack()
		f.writeFiles(2)
		// The prunes also delete the backup that the run started from. One before a write of the catalog would make each of those conflict.
		view := f.store.WithHook(func(_ bool, name string) error {
			if name == "catalog" {
				return nil
			}
			_, err := backup.Prune(t.Context(), f.openRepository(f.store), backup.PruneOptions{Names: f.listStaleBackups()}, &backup.Progress{})
			return err
		})
		created, err := backup.Create(t.Context(), f.admin, f.openRepository(serializeHook(view)), backup.CreateOptions{CheckpointInterval: 1}, &backup.Progress{})
		require.NoError(t, err)
		require.Equal(t, []string{created.Name}, f.listBackups())
		require.Equal(t, summarizeSnapshot(t, f.admin, created.SnapshotName), summarizeBackup(t, f.openBackup(f.store, created.Name)))
	})
}

// listStaleBackups returns those of the first two runs.
func (f *fixture) listStaleBackups() (names []string) {
	for _, name := range f.listBackups() {
		if !strings.HasSuffix(name, "-3") {
			names = append(names, name)
		}
	}
	return names
}

func serializeHook(store *storetest.Memory) *storetest.Memory {
	lock := make(chan struct{}, 1)
	return store.WithHook(func(isWrite bool, name string) error {
		lock <- struct{}{}
		defer func() { <-lock }()
		return store.BeforeCall(isWrite, name)
	})
}

func TestPruneKeepsAHeldBackupAndItsReaderFollowsCompactions(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.writeFiles(12)
		f.createBackup(backup.CreateOptions{})
		f.writeFiles(8)
		f.createBackup(backup.CreateOptions{})
		f.writeFiles(11)
		held, _ := f.createBackup(backup.CreateOptions{})
		expected := summarizeSnapshot(t, f.admin, held.SnapshotName)
		f.createBackup(backup.CreateOptions{})
		source := f.openRepository(f.store)
		reader, err := backup.Open(t.Context(), source, held.Name)
		require.NoError(t, err)
		release, err := reader.Hold(t.Context())
		require.NoError(t, err)
		// Each of the first two prunes compacts the first pack. source remembers the layout after the first.
		for _, keepCount := range []int{3, 1} {
			size := getStoreSize(f.store)
			_, err := f.prune(f.store, keepCount)
			require.NoError(t, err)
			require.Less(t, getStoreSize(f.store), size-200<<10)
			reader, err = backup.Open(t.Context(), source, held.Name)
			require.NoError(t, err)
			require.Equal(t, expected, summarizeBackup(t, reader))
		}
		require.NoError(t, release())
		result, err := f.prune(f.store, 1)
		require.NoError(t, err)
		require.Equal(t, backup.PruneResult{Deleted: []string{held.Name}}, result)
	})
}

func TestLaterCreateSupersedesAPausedOne(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.writeFiles(2)
		isPaused, canContinue, done := make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
		view := f.store.WithHook(func(isWrite bool, name string) error {
			if isWrite && strings.HasPrefix(name, "packs/") {
				select {
				case isPaused <- struct{}{}:
				default:
				}
				<-canContinue
			}
			return nil
		})
		go func() {
			defer close(done)
			_, err := backup.Create(t.Context(), f.admin, f.openRepository(view), backup.CreateOptions{}, &backup.Progress{})
			assert.ErrorContains(t, err, "has taken over")
		}()
		<-isPaused
		created, _ := f.createBackup(backup.CreateOptions{})
		close(canContinue)
		<-done
		require.Equal(t, []string{created.Name}, f.listBackups())
		require.Equal(t, summarizeSnapshot(t, f.admin, created.SnapshotName), summarizeBackup(t, f.openBackup(f.store, created.Name)))
	})
}

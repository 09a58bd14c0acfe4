package backup_test

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/tools/backup"
	"github.com/kivane/kivo/internal/tools/backup/objectstore/storetest"
	"github.com/kivane/kivo/internal/tools/backup/repository"
)

func TestNewClusterRestoresEveryKindOfInode(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.fillVolume()
		quota := client.Quota{Size: 1 << 30, FileCount: 7}
		deleted, err := f.admin.CreateTenant(t.Context(), "deleted", "/a/b/c", client.Quota{})
		require.NoError(t, err)
		_, err = f.admin.CreateTenant(t.Context(), "blog", "/empty", quota)
		require.NoError(t, err)
		f.createBackup(backup.CreateOptions{})
		require.NoError(t, errors.Join(f.admin.DeleteTenant(t.Context(), deleted), f.admin.Rename(t.Context(), "empty", "a/blog")))
		created, _ := f.createBackup(backup.CreateOptions{})
		other := f.startOtherCluster()
		_, err = f.restore(f.openBackup(f.store, backup.LatestName), other)
		require.NoError(t, err)
		tenants, err := other.ListTenants(t.Context())
		require.NoError(t, err)
		require.Len(t, tenants, 1)
		require.Equal(t, []any{"blog", "/a/blog", quota, true}, []any{tenants[0].Name, tenants[0].Path, tenants[0].Quota, tenants[0].IsActive()})
		require.Equal(t, summarizeSnapshot(t, f.admin, created.SnapshotName), summarizeVolume(t, other))

		before := f.store.GetObjects()
		_, err = backup.Create(t.Context(), other, f.openRepository(f.store), backup.CreateOptions{}, &backup.Progress{})
		require.ErrorContains(t, err, "the repository has the backups of cluster")
		require.Equal(t, before, f.store.GetObjects())
	})
}

func TestRestoreKeepsMarksOfLostWrites(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		require.NoError(t, errors.Join(f.admin.Mkdir(ctx, "a", 0o755), f.writeAt("intact", 0, 10), f.writeAt("a/small", 0, 10), f.writeAt("large", 0, 2<<20),
			f.writeAt("linked", 0, 5000), f.admin.Link(ctx, "linked", "a/link")))
		f.createBackup(backup.CreateOptions{})
		other := f.startOtherCluster()
		_, err := f.restore(f.openBackup(f.store, backup.LatestName), other)
		require.NoError(t, err)
		for _, name := range []string{"a/small", "large", "linked"} {
			f.admin.Inodes().MarkLostWrites(f.resolve(name))
			require.NoError(t, f.admin.Inodes().CommitLostWritesMark(ctx, f.resolve(name)))
		}
		created, _ := f.createBackup(backup.CreateOptions{})
		expected := summarizeSnapshot(t, f.admin, created.SnapshotName)
		markedPaths := []string{"/a/small", "/large", "/linked", "/a/link"}
		// The restores meet unmarked copies, marked ones, one that lacks a name, and none.
		for _, removedPaths := range [][]string{nil, nil, {"/linked"}, {"/a/link"}, markedPaths} {
			for _, name := range removedPaths {
				require.NoError(t, other.Remove(ctx, name))
			}
			_, err := f.restore(f.openBackup(f.store, created.Name), other)
			require.NoError(t, err)
			require.Equal(t, expected, summarizeVolume(t, other))
			for _, name := range markedPaths {
				require.ErrorIs(t, other.Rename(ctx, name, "intact"), syscall.EIO, name)
			}
		}
		require.NoError(t, errors.Join(other.Rename(ctx, "intact", "published"), other.Truncate(ctx, "large", 0), other.Rename(ctx, "large", "published")))
	})
}

// changeRandomly makes a change that may be invalid, and returns the name that it may have created.
func (f *fixture) changeRandomly(paths []string) (newPath string) {
	ctx, existing := f.t.Context(), paths[f.random.IntN(len(paths))]
	newPath = path.Join(path.Dir(paths[f.random.IntN(len(paths))]), fmt.Sprint("n", f.random.IntN(8)))
	var err error
	switch size := []int{10, 3000, 50 << 10}[f.random.IntN(3)]; f.random.IntN(12) {
	case 0, 1:
		err = f.writeAt(newPath, 0, size)
	case 2, 3:
		err = f.writeAt(existing, []int64{0, 2000, 2 << 20}[f.random.IntN(3)]+f.random.Int64N(4000), size)
	case 4:
		err = f.admin.Truncate(ctx, existing, int64(size))
	case 5:
		newPath += "/child"
		err = f.admin.MkdirAll(ctx, newPath, 0o755)
	case 6, 7:
		err = f.admin.Rename(ctx, existing, newPath)
	case 8, 9:
		err = f.admin.Link(ctx, existing, newPath)
	case 10:
		err = f.admin.RemoveAll(ctx, existing)
	case 11:
		err = f.setXattr(existing, f.makeData(8))
	}
	require.NotErrorIs(f.t, err, syscall.EIO)
	return newPath
}

func TestBackupsAfterRandomChangesEqualTheirSnapshots(t *testing.T) {
	const roundCount, changeCount, keepCount = 40, 12, 3
	runFixture(t, func(t *testing.T, f *fixture) {
		paths, expected := []string{"/n0"}, map[string]map[string]inodeSummary{}
		for round := range roundCount {
			for index := range changeCount {
				paths = append(paths, f.changeRandomly(paths))
				if index == changeCount/2 && round%3 == 0 {
					_, err := f.admin.CreateSnapshot(t.Context(), fmt.Sprint("between-", round))
					require.NoError(t, err)
				}
			}
			onNotice := func(message string) { require.NotContains(t, message, "link counts", "round %d", round) }
			created, _ := f.createBackup(backup.CreateOptions{CheckpointInterval: 1, OnNotice: onNotice})
			require.True(t, created.HasBalancedLinks, "round %d", round)
			expected[created.Name] = summarizeSnapshot(t, f.admin, created.SnapshotName)
			result, err := f.prune(f.store, keepCount)
			require.NoError(t, err)
			maps.DeleteFunc(expected, func(name string, _ map[string]inodeSummary) bool { return slices.Contains(result.Deleted, name) })
			require.Len(t, expected, min(round+1, keepCount))
			for name, summary := range expected {
				require.Equal(t, summary, summarizeBackup(t, f.openBackup(f.store, name)), "round %d", round)
			}
			if paths = slices.Concat(slices.Sorted(maps.Keys(expected[created.Name]))[1:], []string{"/n0"}); round%7 == 6 {
				snapshot, err := f.admin.OpenSnapshot(t.Context(), created.SnapshotName)
				require.NoError(t, err)
				require.NoError(t, snapshot.Delete(t.Context()))
			}
		}
		for _, name := range paths {
			require.NoError(t, f.admin.RemoveAll(t.Context(), "/"+strings.Split(name, "/")[1]))
		}
		f.createBackup(backup.CreateOptions{})
		_, err := f.prune(f.store, 1)
		require.NoError(t, err)
		require.Less(t, getStoreSize(f.store), 4<<10, "the backup of an empty volume has no rows of deleted inodes")
	})
}

func TestLaterBackupReadsOnlyTheDifference(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.fillVolume()
		f.createBackup(backup.CreateOptions{})
		require.NoError(t, errors.Join(f.writeAt("a/large", 1<<20, 5000), f.writeAt("a/large", 9<<20, 6000), f.admin.Rename(t.Context(), "a/large", "moved"),
			f.admin.Rename(t.Context(), "wide", "a/wide"), f.admin.Chmod(t.Context(), "a/wide/file599", 0o600)))
		created, progress := f.createBackup(backup.CreateOptions{})
		require.EqualValues(t, 5000+6000, progress.Bytes.Load())
		require.Less(t, progress.Inodes.Load(), uint64(10))
		expected := summarizeSnapshot(t, f.admin, created.SnapshotName)
		require.Equal(t, expected, summarizeBackup(t, f.openBackup(f.store, created.Name)))

		snapshots, err := f.admin.ListSnapshots(t.Context())
		require.NoError(t, err)
		require.Len(t, snapshots, 1)
		require.NoError(t, snapshots[0].Delete(t.Context()))
		created, progress = f.createBackup(backup.CreateOptions{})
		require.Less(t, progress.Bytes.Load(), uint64(1000), "without the last snapshot, only data in rows is read again")
		require.Equal(t, expected, summarizeBackup(t, f.openBackup(f.store, created.Name)))
	})
}

func TestDamageFailsExactlyThePathsThatVerifyNames(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, errors.Join(f.writeAt("intact", 0, 5000), f.writeAt("large", 0, 2<<20)))
		f.createBackup(backup.CreateOptions{})
		firstObjects := f.store.GetObjects()
		require.NoError(t, errors.Join(f.admin.Mkdir(t.Context(), "a", 0o755), f.writeAt("a/small", 0, 50<<10), f.writeAt("large", 2<<20, 50<<10)))
		created, _ := f.createBackup(backup.CreateOptions{})
		var dataPack, pagePack string
		for name, data := range f.store.GetObjects() {
			if firstObjects[name] == nil && len(data) > 100<<10 {
				dataPack = name
			} else if firstObjects[name] == nil {
				pagePack = name
			}
		}
		listDamage := func(store *storetest.Memory) (paths []string) {
			err := f.openBackup(store, created.Name).Verify(t.Context(), &backup.Progress{}, func(path string, _ error) { paths = append(paths, path) })
			require.Equal(t, paths != nil, errors.Is(err, repository.ErrDamaged), "%v", err)
			slices.Sort(paths)
			return paths
		}
		require.Empty(t, listDamage(f.store))

		flipped, truncated, missing, rootless := f.store.Clone(), f.store.Clone(), f.store.Clone(), f.store.Clone()
		data := slices.Clone(f.store.GetObjects()[dataPack])
		data[1000] ^= 1
		require.NoError(t, errors.Join(flipped.Write(t.Context(), dataPack, data), truncated.Write(t.Context(), dataPack, data[:10]),
			missing.Delete(t.Context(), dataPack), rootless.Delete(t.Context(), pagePack)))
		require.Contains(t, [][]string{{"/a/small"}, {"/large"}}, listDamage(flipped), "only the file whose blob is first in the pack")
		require.Equal(t, []string{"/a/small", "/large"}, listDamage(truncated))
		require.Equal(t, []string{"/a/small", "/large"}, listDamage(missing))
		require.Equal(t, []string{"/"}, listDamage(rootless))

		other := f.startOtherCluster()
		failedPaths, err := f.restore(f.openBackup(missing, created.Name), other)
		require.Error(t, err)
		require.Equal(t, []string{"/a/small", "/large"}, failedPaths)
		require.Equal(t, []string{"/", "/a", "/intact"}, slices.Sorted(maps.Keys(summarizeVolume(t, other))))

		objectCount := len(rootless.GetObjects())
		_, err = f.prune(rootless, 1)
		require.ErrorContains(t, err, "no space was freed")
		require.Len(t, rootless.GetObjects(), objectCount)
		f.store = rootless
		_, err = backup.Create(t.Context(), f.admin, f.openRepository(f.store), backup.CreateOptions{}, &backup.Progress{})
		require.ErrorContains(t, err, "--full")
		created, _ = f.createBackup(backup.CreateOptions{IsFull: true})
		require.Empty(t, listDamage(f.store))
	})
}

func TestBadRepositoryOrKeyChangesNothing(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.createBackup(backup.CreateOptions{})
		catalog := f.store.GetObjects()["catalog"]
		replaceObject := func(store *storetest.Memory, name string, data []byte) *storetest.Memory {
			store = store.Clone()
			if require.NoError(t, store.Delete(t.Context(), name)); data != nil {
				require.NoError(t, store.Write(t.Context(), name, data))
			}
			return store
		}
		for _, test := range []struct {
			store    *storetest.Memory
			key      *repository.Key
			expected string
		}{
			{f.store, nil, "the repository is encrypted: pass --key"},
			{f.store, newKey(t), "encrypted with another key"},
			{replaceObject(f.store, "catalog", nil), f.key, "the catalog is missing"},
			{replaceObject(f.store, "catalog", catalog[:len(catalog)-1]), f.key, "the catalog is damaged"},
			{replaceObject(f.store, "catalog", []byte(strings.Replace(string(catalog), " 1 ", " 2 ", 1))), f.key, `format version "2"`},
			{replaceObject(storetest.NewMemory(), "notes.txt", []byte("x")), f.key, "is no repository"},
		} {
			before, target := test.store.GetObjects(), repository.New(test.store, test.key)
			_, createErr := backup.Create(t.Context(), f.admin, target, backup.CreateOptions{}, &backup.Progress{})
			_, pruneErr := backup.Prune(t.Context(), target, backup.PruneOptions{KeepCount: 1}, &backup.Progress{})
			_, openErr := backup.Open(t.Context(), target, backup.LatestName)
			for _, err := range []error{createErr, pruneErr, openErr} {
				require.ErrorContains(t, err, test.expected)
			}
			require.Equal(t, before, test.store.GetObjects())
		}
		before := f.store.GetObjects()
		_, err := backup.Prune(t.Context(), f.openRepository(f.store), backup.PruneOptions{Names: []string{backup.LatestName, "absent"}}, &backup.Progress{})
		require.ErrorContains(t, err, `backup "absent" does not exist`)
		require.Equal(t, before, f.store.GetObjects())
	})
}

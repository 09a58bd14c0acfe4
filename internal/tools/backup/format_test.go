package backup_test

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/tools/backup"
	"github.com/kivane/kivo/internal/tools/backup/objectstore"
	"github.com/kivane/kivo/internal/tools/backup/repository"
)

var outputDirectory = flag.String("write-repository", "", "new directory in which TestWriteRepository stores a repository and its key")

// openStoredRepository returns the repository that TestWriteRepository has written to directory. Its key protects nothing.
func openStoredRepository(t *testing.T, directory string) *repository.Repository {
	store, err := objectstore.Open(filepath.Join(directory, "repository"), objectstore.S3Options{})
	require.NoError(t, err)
	key, err := repository.LoadKey(filepath.Join(directory, "key"))
	require.NoError(t, err)
	return repository.New(store, key)
}

func TestWriteRepository(t *testing.T) {
	if *outputDirectory == "" {
		t.Skip("-write-repository is not set")
	}
	require.NoError(t, errors.Join(os.Mkdir(*outputDirectory, 0o755), repository.WriteNewKey(filepath.Join(*outputDirectory, "key"))))
	runFixture(t, func(t *testing.T, f *fixture) {
		ctx, target := t.Context(), openStoredRepository(t, *outputDirectory)
		// The removal of this file, which is stored first, makes the prune compact the pack.
		require.NoError(t, errors.Join(f.writeAt("removed", 0, 96<<10), f.admin.Mkdir(ctx, "a", 0o750),
			f.admin.WriteFile(ctx, "a/\xff", make([]byte, 5000), 0o640), f.admin.WriteFile(ctx, "a/tiny", []byte("tiny"), 0o600),
			f.admin.WriteFile(ctx, "a/sparse", []byte("start"), 0o600), f.admin.Truncate(ctx, "a/sparse", 1<<30), f.admin.Link(ctx, "a/tiny", "a/link"),
			f.admin.Symlink(ctx, "tiny", "a/symlink"), f.setXattr("a/tiny", []byte("value")), f.admin.Chown(ctx, "a/tiny", 1, 2),
			f.admin.Chtimes(ctx, "a/tiny", time.Unix(3, 4), time.Unix(-5, 6))))
		_, tenantErr := f.admin.CreateTenant(ctx, "site", "/a", client.Quota{Size: 1 << 40, FileCount: 9})
		_, firstErr := backup.Create(ctx, f.admin, target, backup.CreateOptions{}, &backup.Progress{})
		require.NoError(t, errors.Join(tenantErr, firstErr, f.admin.Remove(ctx, "removed")))
		_, secondErr := backup.Create(ctx, f.admin, target, backup.CreateOptions{}, &backup.Progress{})
		_, pruneErr := backup.Prune(ctx, target, backup.PruneOptions{KeepCount: 1}, &backup.Progress{})
		require.NoError(t, errors.Join(secondErr, pruneErr))
	})
}

func TestRepositoryOfVersion1IsRead(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		reader, err := backup.Open(t.Context(), openStoredRepository(t, "testdata/version-1"), backup.LatestName)
		require.NoError(t, err)
		_, err = f.restore(reader, f.admin)
		require.NoError(t, err)
		restored := summarizeVolume(t, f.admin)
		require.Len(t, restored, 7)
		tiny := restored["/a/tiny"]
		require.Equal(t, inodeSummary{
			Mode: syscall.S_IFREG | 0o600, UID: 1, GID: 2, LinkCount: 2, Checksum: tiny.Checksum, Size: 4, DataSize: 4, AccessTime: 3e9 + 4, ModifyTime: -5e9 + 6,
			Xattrs: "map[757365722efe:76616c7565]", FirstPath: "/a/link",
		}, tiny)
		require.Equal(t, []any{"tiny", uint64(1 << 30), uint64(5)}, []any{restored["/a/symlink"].SymlinkTarget, restored["/a/sparse"].Size, restored["/a/sparse"].DataSize})
		for name, expected := range map[string][]byte{"a/tiny": []byte("tiny"), "a/\xff": make([]byte, 5000)} {
			content, err := f.admin.ReadFile(t.Context(), name)
			require.NoError(t, err)
			require.Equal(t, expected, content)
		}
		tenant, err := f.admin.FindTenant(t.Context(), "site")
		require.NoError(t, err)
		require.Equal(t, client.Quota{Size: 1 << 40, FileCount: 9}, tenant.Quota)
	})
}

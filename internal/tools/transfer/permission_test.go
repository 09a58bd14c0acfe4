package transfer_test

import (
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/tools/transfer"
)

const (
	userID, primaryGroup, sharedGroup = 5001, 5002, 5003
	otherID                           = 6000
)

var unprivileged = transfer.Options{IsRecursive: true, User: &client.Caller{UID: userID, Groups: []uint32{primaryGroup, sharedGroup}}}

// createOwned creates a directory, or a file of size bytes, in the volume.
func (f *fixture) createOwned(path string, mode fs.FileMode, uid, gid, size int) {
	ctx := f.t.Context()
	if mode.IsDir() {
		require.NoError(f.t, f.writer.Mkdir(ctx, path, 0o700))
	} else {
		require.NoError(f.t, f.writer.WriteFile(ctx, path, make([]byte, size), 0o600))
	}
	require.NoError(f.t, f.writer.Chown(ctx, path, uid, gid))
	require.NoError(f.t, f.writer.Chmod(ctx, path, mode))
}

func TestUnprivilegedCopyGainsNothing(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		f.createOwned("/home", fs.ModeDir|0o755, userID, primaryGroup, 0)
		f.createOwned("/source", fs.ModeDir|0o555, otherID, otherID, 0)
		f.createOwned("/source/program", fs.ModeSetuid|fs.ModeSetgid|0o755, otherID, otherID, 1)
		f.createOwned("/source/large", fs.ModeSetuid|fs.ModeSetgid|0o555, otherID, sharedGroup, 2<<20)
		f.createOwned("/source/secret", 0o640, otherID, otherID, 1)
		f.createOwned("/source/private", fs.ModeDir|0o744, otherID, otherID, 0)
		f.createOwned("/source/private/file", 0o644, otherID, otherID, 1)
		source, err := f.writer.Resolve(t.Context(), "/source")
		require.NoError(t, err)
		_, err = f.writer.Inodes().MakeNode(t.Context(), source.Inode, "device", client.NewInode{Mode: syscall.S_IFBLK | 0o666})
		require.NoError(t, err)
		require.NoError(t, f.writer.Inodes().SetXattr(t.Context(), source.Inode, "trusted.name", []byte("value"), 0))

		// The second round writes to a read-only directory.
		for range 2 {
			f.failures = nil
			require.ErrorContains(t, f.copyPaths(unprivileged, "kivo:/source", "kivo:/home"), "3 paths")
			require.ElementsMatch(t, []string{"kivo:/source/secret", "kivo:/source/private/file", "kivo:/source/device"}, f.failures)
		}
		copies := map[string][3]uint32{}
		for path, summary := range f.summarizeVolume("/home/source") {
			copies[path] = [3]uint32{summary.Mode & 0o7777, summary.UID, summary.GID}
		}
		require.Equal(t, map[string][3]uint32{
			"": {0o555, userID, primaryGroup}, "/private": {0o744, userID, primaryGroup},
			"/program": {0o755, userID, primaryGroup}, "/large": {0o2555, userID, sharedGroup},
		}, copies)
		copied, err := f.reader.Resolve(t.Context(), "/home/source")
		require.NoError(t, err)
		_, err = f.reader.Inodes().GetXattr(t.Context(), copied.Inode, "trusted.name")
		require.ErrorIs(t, err, syscall.ENODATA)

		f.createOwned("/source/private/open", fs.ModeDir|0o777, otherID, otherID, 0)
		require.ErrorIs(t, f.copyPaths(unprivileged, "kivo:/source/program", "kivo:/source/private/open/file"), syscall.EACCES)
	})
}

func TestUnprivilegedUserChangesOnlyWhatItMay(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		for path, mode := range map[string]fs.FileMode{"/source": 0o755, "/protected": 0o755, "/sticky": fs.ModeSticky | 0o777} {
			f.createOwned(path, fs.ModeDir|mode, otherID, otherID, 0)
			f.createOwned(path+"/small", 0o666, otherID, otherID, 1)
			f.createOwned(path+"/large", 0o666, otherID, otherID, 2<<20)
		}
		for _, path := range []string{"/protected", "/sticky"} {
			expected := f.summarizeVolume(path)
			require.ErrorContains(t, f.copyPaths(unprivileged, "kivo:/source/.", "kivo:"+path), "2 paths")
			require.Equal(t, []string{"large", "small"}, f.listVolume(path), "a refused replacement leaves no temporary file")
			require.ErrorContains(t, f.removePaths(unprivileged, "kivo:"+path), "2 paths")
			actual := f.summarizeVolume(path)
			actual[""] = expected[""]
			require.Equal(t, expected, actual)
		}
		require.ErrorContains(t, f.copyPaths(unprivileged, "kivo:/source/small", "kivo:/protected/new"), "1 paths")
		require.Equal(t, []string{"large", "small"}, f.listVolume("/protected"))

		f.createOwned("/shared", fs.ModeDir|fs.ModeSetgid|0o775, otherID, sharedGroup, 0)
		f.syncPaths(unprivileged, "kivo:/source", "kivo:/shared")
		copies := f.summarizeVolume("/shared")
		require.Equal(t, []string{"", "/large", "/small"}, slices.Sorted(maps.Keys(copies)))
		for path, summary := range copies {
			require.EqualValues(t, sharedGroup, summary.GID, path)
		}
		require.Empty(t, f.syncPaths(unprivileged, "kivo:/source", "kivo:/shared"))
	})
}

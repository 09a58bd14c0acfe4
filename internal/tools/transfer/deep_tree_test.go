package transfer_test

import (
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/tools/transfer"
)

// createChain nests depth directories named "d" in the directory path.
func (f *fixture) createChain(path string, depth int) {
	start, err := f.writer.Resolve(f.t.Context(), path)
	require.NoError(f.t, err)
	parent := start.Inode
	for range depth {
		created, err := f.writer.Inodes().MakeDirectory(f.t.Context(), parent, "d", client.NewInode{Mode: 0o755, UID: userID})
		require.NoError(f.t, err)
		parent = created.Inode
	}
}

func TestRemoveAllDeletesADeepTree(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		f.createChain("/", 2*txn.MaxRemovalDepth+10)
		require.NoError(t, f.writer.RemoveAll(t.Context(), "/d"))
		require.Empty(t, f.listVolume("/"))
	})
}

func TestFailedRemovalOfADeepTreeLeavesTheRemainderAtItsPath(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		const depth = txn.MaxRemovalDepth + 10
		f.createOwned("/home", fs.ModeDir|0o755, userID, primaryGroup, 0)
		f.createChain("/home", depth)
		protected := "/home" + strings.Repeat("/d", depth) + "/protected"
		f.createOwned(protected, fs.ModeDir|0o755, otherID, otherID, 0)
		f.createOwned(protected+"/file", 0o644, otherID, otherID, 1)

		require.Error(t, f.removePaths(unprivileged, "kivo:/home/d"))
		require.Equal(t, []string{"kivo:" + protected + "/file"}, f.failures)
		require.Equal(t, []string{"file"}, f.listVolume(protected))
		require.Equal(t, []string{"d"}, f.listVolume("/home/d"))

		require.NoError(t, f.writer.Chown(t.Context(), protected, userID, primaryGroup))
		progress := &transfer.Progress{}
		require.NoError(t, transfer.Remove(t.Context(), []string{"kivo:/home/d"}, f.getOptions(unprivileged), progress))
		require.EqualValues(t, depth+2, progress.Deleted.Load())
		require.Empty(t, f.listVolume("/home"))
	})
}

package snapshotdiff_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/tools/snapshotdiff"
)

func TestCompareListsEachKindOfChange(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, writer := t.Context(), testclient.Connect(t, cluster, "west")
		writeFile := func(path string) error { return writer.WriteFile(ctx, path, []byte(path), 0o644) }
		takeSnapshot := func(name string) *client.Snapshot {
			testclient.CreateSnapshot(t, cluster, name)
			snapshot, err := writer.OpenSnapshot(ctx, name)
			require.NoError(t, err)
			return snapshot
		}
		// The names of years leave the root's shard.
		for _, directory := range []string{"2001/kept", "2002/moved", "2003/removed/inner", "unchanged"} {
			require.NoError(t, errors.Join(writer.MkdirAll(ctx, directory, 0o755), writeFile(directory+"/a"), writeFile(directory+"/b")))
		}
		for index := range 300 {
			require.NoError(t, writeFile(fmt.Sprint("unchanged/", index)))
		}
		first := takeSnapshot("first")
		require.NoError(t, errors.Join(
			writeFile("2001/kept/a"), writer.Chmod(ctx, "2001/kept", 0o700), writer.Chmod(ctx, "/", 0o711), writeFile("temporary"),
			writeFile("2001/next"), writer.Rename(ctx, "2001/next", "2001/kept/b"), writer.Link(ctx, "unchanged/a", "link"),
		))
		takeSnapshot("between")
		require.NoError(t, errors.Join(
			writer.Remove(ctx, "temporary"), writer.MkdirAll(ctx, "new/inner", 0o755), writer.Rename(ctx, "2002/moved", "new/inner/target"),
			writeFile("new/inner/target/b"), writer.Rename(ctx, "2003/removed/inner/a", "new/rescued"),
			writer.RemoveAll(ctx, "2003/removed"),
		))
		time.Sleep(time.Minute) // The removed inodes are collected.
		last := takeSnapshot("last")

		compare := func(from, to *client.Snapshot) (lines []string) {
			changes, err := snapshotdiff.Compare(ctx, from, to)
			require.NoError(t, err)
			for _, change := range changes {
				lines = append(lines, fmt.Sprint(change.Kind, " ", change.OldPath, ">", change.Path))
			}
			return lines
		}
		require.Equal(t, []string{
			"modified >/", "modified >/2001/kept", "modified >/2001/kept/a", "removed >/2001/kept/b", "added >/2001/kept/b",
			"removed >/2003/removed", "removed >/2003/removed/inner", "removed >/2003/removed/inner/b",
			"added >/link", "added >/new", "added >/new/inner", "renamed /2002/moved>/new/inner/target", "modified >/new/inner/target/b",
			"renamed /2003/removed/inner/a>/new/rescued",
		}, compare(first, last))
		require.Subset(t, compare(last, first), []string{"added >/2003/removed/inner/b", "removed >/new", "modified >/2002/moved/b"})
		require.Empty(t, compare(last, last))
		changed, err := first.ListChangedInodes(ctx, last)
		require.NoError(t, err)
		require.Less(t, len(changed), 20, "the unchanged files are not read")
	})
}

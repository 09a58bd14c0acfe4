package transfer_test

import (
	"context"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/mountapi"
	"github.com/kivane/kivo/internal/tools/transfer"
)

func (f *fixture) removePaths(options transfer.Options, paths ...string) error {
	return transfer.Remove(f.t.Context(), paths, f.getOptions(options), &transfer.Progress{})
}

func TestForcedRemoveFailsWithoutItsConfigurationFile(t *testing.T) {
	options := transfer.Options{IsRecursive: true, IgnoresMissing: true, Parallelism: 1}
	options.Connect = func(context.Context, *mountapi.Location) (*client.Client, error) {
		return nil, &fs.PathError{Op: "open", Path: "client.yaml", Err: syscall.ENOENT}
	}
	require.ErrorContains(t, transfer.Remove(t.Context(), []string{"kivo:/cache"}, options, &transfer.Progress{}), "client.yaml")
}

func TestRemoveDeletesExactlyItsOperands(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		require.NoError(t, f.copyPaths(recursive, f.source, "kivo:/site"))
		require.NoError(t, f.writer.Mkdir(ctx, "/kept", 0o755))
		require.NoError(t, f.writer.Link(ctx, "/site/wide/file299", "/kept/link"))
		for _, path := range []string{"/site/symlink", "/symlink"} {
			require.NoError(t, f.writer.Symlink(ctx, "/kept", path))
		}
		// The reader caches the tree.
		before := f.summarizeVolume("/site")

		progress := &transfer.Progress{}
		require.NoError(t, transfer.Remove(ctx, []string{"kivo:/site"}, f.getOptions(transfer.Options{IsRecursive: true, IsDryRun: true}), progress))
		require.EqualValues(t, len(before), progress.Deleted.Load())
		require.Equal(t, before, f.summarizeVolume("/site"))

		options := transfer.Options{IsRecursive: true, IgnoresMissing: true}
		require.NoError(t, f.removePaths(options, "kivo:/site/", "kivo:/site/hashed", "kivo:/symlink", "kivo:/missing/file"), "%q", f.failures)
		_, err := f.reader.Stat(ctx, "/site/wide/file7")
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.Equal(t, []string{"kept"}, f.listVolume("/"))
		link, err := f.reader.Resolve(ctx, "/kept/link")
		require.NoError(t, err)
		require.EqualValues(t, 1, link.LinkCount)
	})
}

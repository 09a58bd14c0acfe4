package transfer_test

import (
	"errors"
	"io/fs"
	"maps"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/tools/transfer"
)

// runRestoreFixture starts with the source at destination, and in the snapshot "before".
func runRestoreFixture(t *testing.T, test func(t *testing.T, f *fixture, original map[string]inodeSummary)) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, transfer.Import(t.Context(), f.source, destination, f.getOptions(transfer.Options{}), &transfer.Progress{}))
		require.NoError(t, errors.Join(f.writer.Chmod(t.Context(), "imported", 0o710),
			f.writer.Symlink(t.Context(), destination, "current")))
		testclient.CreateSnapshot(t, f.cluster, "before")
		test(t, f, f.summarizeSource())
	})
}

func (f *fixture) restore(source, target string, options transfer.Options) (*transfer.Progress, error) {
	progress := &transfer.Progress{}
	options.ComparesContent = true
	return progress, transfer.Restore(f.t.Context(), "before", source, target, f.getOptions(options), progress)
}

func TestRestoreBringsBackACollectedTreeWithItsParents(t *testing.T) {
	runRestoreFixture(t, func(t *testing.T, f *fixture, original map[string]inodeSummary) {
		require.NoError(t, f.writer.RemoveAll(t.Context(), "imported"))
		time.Sleep(time.Minute)
		progress, err := f.restore("current/", "", transfer.Options{IsDryRun: true})
		require.NoError(t, err)
		require.EqualValues(t, len(original), progress.Copied.Load())
		_, err = f.reader.Stat(t.Context(), "imported")
		require.ErrorIs(t, err, fs.ErrNotExist)

		_, err = f.restore("current/", "", transfer.Options{})
		require.NoError(t, err)
		require.Equal(t, original, f.summarizeDestination())
		parent, err := f.reader.Stat(t.Context(), "imported")
		require.NoError(t, err)
		require.EqualValues(t, 0o710, parent.Mode().Perm())
		sparse, err := f.reader.Stat(t.Context(), destination+"/sparse")
		require.NoError(t, err)
		require.Less(t, sparse.Sys().(*client.Attributes).AllocatedSize, uint64(1<<20))

		_, err = f.restore("kivo:"+destination, "copy", transfer.Options{})
		require.NoError(t, err)
		require.Equal(t, original, f.summarizeVolume("/copy"))
	})
}

func TestRestoreIntoAChangedTree(t *testing.T) {
	runRestoreFixture(t, func(t *testing.T, f *fixture, original map[string]inodeSummary) {
		ctx, edited := t.Context(), destination+"/wide/file5"
		require.NoError(t, errors.Join(
			f.writer.WriteFile(ctx, edited, make([]byte, 5*20), 0),
			f.writer.Chtimes(ctx, edited, time.Now(), time.Unix(0, original["/wide/file5"].ModifyTime)),
			f.writer.WriteFile(ctx, destination+"/extra", nil, 0o644), f.writer.Remove(ctx, destination+"/large"),
			f.writer.Chmod(ctx, destination+"/hashed", 0o700),
		))
		expected := f.summarizeDestination()
		progress, err := f.restore(destination, "", transfer.Options{KeepsExisting: true})
		require.NoError(t, err)
		require.EqualValues(t, 1, progress.Copied.Load())
		actual := f.summarizeDestination()
		expected["/large"], expected[""] = original["/large"], actual[""]
		require.Equal(t, expected, actual)

		progress, err = f.restore(destination, "", transfer.Options{})
		require.NoError(t, err)
		require.EqualValues(t, 1, progress.Copied.Load(), "only the file whose content differs, although its size and time match")
		expected = maps.Clone(original)
		expected["/extra"] = actual["/extra"]
		require.Equal(t, expected, f.summarizeDestination())

		_, err = f.restore(destination, "", transfer.Options{DeletesExtras: true})
		require.NoError(t, err)
		require.Equal(t, original, f.summarizeDestination())
	})
}

func TestRestoreWithABadOperandChangesNothing(t *testing.T) {
	runRestoreFixture(t, func(t *testing.T, f *fixture, _ map[string]inodeSummary) {
		before := f.summarizeVolume("/")
		err := transfer.Restore(t.Context(), "absent", destination, "", f.getOptions(transfer.Options{}), &transfer.Progress{})
		require.ErrorContains(t, err, `snapshot "absent" does not exist`)
		for _, test := range []struct{ source, target, expected string }{
			{"/absent", "", syscall.ENOENT.Error()},
			{"/a\x00b", "", syscall.EINVAL.Error()},
			{destination + "/large/", "", syscall.ENOTDIR.Error()},
			{destination + "/wide/symlink/", "", syscall.ENOENT.Error()},
			{destination, "/absent/copy", syscall.ENOENT.Error()},
			{destination, destination + "/large", "only one of the two is a directory"},
			{destination + "/large", destination, "only one of the two is a directory"},
		} {
			_, err := f.restore(test.source, test.target, transfer.Options{DeletesExtras: true})
			require.ErrorContains(t, err, test.expected, "%q to %q", test.source, test.target)
		}
		require.Equal(t, before, f.summarizeVolume("/"))
	})
}

func TestRestoreRejectsAParentThatHasBecomeASymlink(t *testing.T) {
	runRestoreFixture(t, func(t *testing.T, f *fixture, original map[string]inodeSummary) {
		ctx, movedPath := t.Context(), strings.Replace(destination, "imported", "moved", 1)
		require.NoError(t, errors.Join(f.writer.Rename(ctx, "imported", "moved"), f.writer.Symlink(ctx, "moved", "imported"),
			f.writer.WriteFile(ctx, movedPath+"/wide/extra", nil, 0o644), f.writer.Remove(ctx, movedPath+"/large")))
		before := f.summarizeVolume("/")
		for _, source := range []string{destination, destination + "/wide", destination + "/large"} {
			for _, options := range []transfer.Options{{DeletesExtras: true}, {KeepsExisting: true}, {IsDryRun: true}} {
				_, err := f.restore(source, "", options)
				require.ErrorContains(t, err, `"kivo:/imported" is a symbolic link`, "%q with %+v", source, options)
			}
		}
		require.Equal(t, before, f.summarizeVolume("/"))

		_, err := f.restore(destination, destination, transfer.Options{DeletesExtras: true})
		require.NoError(t, err, "an explicit destination follows links")
		require.Equal(t, original, f.summarizeVolume(movedPath))
	})
}

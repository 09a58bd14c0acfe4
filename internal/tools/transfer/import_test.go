package transfer_test

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/transfer"
)

func (f *fixture) run(ctx context.Context, options transfer.Options) (*transfer.Progress, error) {
	progress := &transfer.Progress{}
	return progress, transfer.Import(ctx, f.source, destination, f.getOptions(options), progress)
}

func (f *fixture) requireImported(options transfer.Options) *transfer.Progress {
	f.t.Helper()
	progress, err := f.run(f.t.Context(), options)
	require.NoError(f.t, err, "%q", f.failures)
	require.Equal(f.t, f.summarizeSource(), f.summarizeDestination())
	return progress
}

func TestImportKeepsEverything(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		progress := f.requireImported(transfer.Options{})
		require.EqualValues(t, 605, progress.Verified.Load())
		sparse, err := f.reader.Resolve(t.Context(), destination+"/sparse")
		require.NoError(t, err)
		require.Less(t, sparse.AllocatedSize, sparse.Size/4)

		progress, err = f.run(t.Context(), transfer.Options{})
		require.NoError(t, err)
		require.Equal(t, progress.Scanned.Load(), progress.Unchanged.Load())
	})
}

func TestInterruptedImportResumes(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		interruptionCount := 0
		for timeout := 200 * time.Millisecond; ; timeout += 50 * time.Millisecond {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, err := f.run(ctx, transfer.Options{})
			if cancel(); err == nil {
				break
			}
			require.Error(t, ctx.Err(), "%v: %q", err, f.failures)
			interruptionCount++
		}
		require.Greater(t, interruptionCount, 2)
		require.Equal(t, f.summarizeSource(), f.summarizeDestination())
	})
}

func TestCatchUpPassAppliesChanges(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.run(t.Context(), transfer.Options{})
		require.NoError(t, err)
		f.writeFile("wide/file10", 7000)
		f.writeFile("wide/file299", 3)
		f.writeFile("new/file", 3)
		f.setXattr("wide/file2", "user.name", "changed")
		require.NoError(t, os.Chmod(f.getPath("wide/file11"), 0o400))
		for _, name := range []string{"wide/file12", "wide/file13", "wide/symlink", "hashed/00/link", "hashed/09", "hashed/0a"} {
			require.NoError(t, os.RemoveAll(f.getPath(name)))
		}
		f.writeFile("hashed/0a", 3)
		f.writeFile("hashed/00/link", 3)
		f.writeFile("wide/file13/file", 3)
		require.NoError(t, os.Symlink("elsewhere", f.getPath("wide/symlink")))

		progress, err := f.run(t.Context(), transfer.Options{})
		require.ErrorContains(t, err, "1 paths were not imported")
		require.Equal(t, []string{"/hashed/0a"}, f.failures, "a directory with content is replaced only on request")
		require.EqualValues(t, 2, progress.Extra.Load())
		require.Zero(t, progress.Deleted.Load())
		require.EqualValues(t, 1, f.requireImported(transfer.Options{DeletesExtras: true}).Copied.Load())
	})
}

func TestContentComparisonFindsChangeWithSameSizeAndTime(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.run(t.Context(), transfer.Options{})
		require.NoError(t, err)
		for _, name := range []string{"wide/file5", "wide/file250", "large"} {
			info, err := os.Stat(f.getPath(name))
			require.NoError(t, err)
			f.writeFile(name, int(info.Size()))
			require.NoError(t, os.Chtimes(f.getPath(name), info.ModTime(), info.ModTime()))
		}
		require.EqualValues(t, 3, f.requireImported(transfer.Options{ComparesContent: true}).Copied.Load())

		f.source = f.getPath("large")
		_, err = f.run(t.Context(), transfer.Options{})
		require.ErrorIs(t, err, syscall.ENOTDIR)
	})
}

func TestImportSurvivesLossOfItsRegionsNodes(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		killed := make(chan struct{})
		time.AfterFunc(300*time.Millisecond, func() {
			f.cluster.Kill("west")
			close(killed)
		})
		require.EqualValues(t, 605, f.requireImported(transfer.Options{}).Verified.Load())
		<-killed
	})
}

func TestContentComparisonSkipsOnlyHolesOfBothFiles(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		// Reading this much would not end within the test's timeout.
		const size = 1 << 40
		for _, dataOffset := range []int64{size / 2, size - 1, 0} {
			file, err := os.Create(f.getPath("sparse"))
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{1}, dataOffset)
			require.NoError(t, errors.Join(err, file.Truncate(size), file.Close(), os.Chtimes(file.Name(), time.Unix(1, 0), time.Unix(1, 0))))
			for _, copiedCount := range []uint64{1, 0} {
				progress, err := f.run(t.Context(), transfer.Options{ComparesContent: true})
				require.NoError(t, err)
				require.Equal(t, copiedCount, progress.Copied.Load())
				require.EqualValues(t, 1, progress.Verified.Load())
			}
		}
	})
}

func TestImportAcceptsTheVolumePrefix(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, transfer.Import(t.Context(), f.source, "kivo:/www", f.getOptions(transfer.Options{}), &transfer.Progress{}))
		require.Equal(t, []string{"www"}, f.listVolume("/"))
	})
}

package transfer_test

import (
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/transfer"
)

func TestSyncChangesNoAttributeInADirectoryThatWasMovedOut(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		const fileCount = 60
		getName := func(index int) string { return fmt.Sprintf("inner/file%d", index) }
		require.NoError(t, os.Mkdir(f.getPath("inner"), 0o755))
		for index := range fileCount {
			f.writeFile(getName(index), 10)
		}
		f.syncPaths(transfer.Options{}, f.source, "kivo:/site")
		for index := range fileCount {
			require.NoError(t, os.Chmod(f.getPath(getName(index)), 0o400))
			if index%2 == 0 {
				f.setXattr(getName(index), "user.state", "changed")
			}
		}

		var afterMove map[string]inodeSummary
		options := f.getOptions(transfer.Options{})
		options.Parallelism = 1
		options.OnChange = func(transfer.Action, string) {
			if afterMove == nil {
				require.NoError(t, f.reader.Rename(t.Context(), "/site/inner", "/kept"))
				afterMove = f.summarizeVolume("/kept")
			}
		}
		require.Error(t, transfer.Sync(t.Context(), f.source, "kivo:/site", options, &transfer.Progress{}))
		require.Equal(t, afterMove, f.summarizeVolume("/kept"))
	})
}

func TestRemoveCountsNoFileOfADirectoryThatWasMovedOut(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		const fileCount = 600
		for index := range fileCount {
			f.writeFile(fmt.Sprint("inner/file", index), 0)
		}
		f.syncPaths(transfer.Options{}, f.source, "kivo:/site")

		var once sync.Once
		options, progress := f.getOptions(recursive), &transfer.Progress{}
		options.Parallelism = 1
		options.OnChange = func(transfer.Action, string) {
			once.Do(func() { require.NoError(t, f.reader.Rename(t.Context(), "/site/inner", "/kept")) })
		}
		require.NoError(t, transfer.Remove(t.Context(), []string{"kivo:/site"}, options, progress))
		keptCount := len(f.listVolume("/kept"))
		require.NotZero(t, keptCount)
		require.EqualValues(t, fileCount-keptCount+1, progress.Deleted.Load(), "the removed files and /site")
	})
}

func TestSyncCreatesNoTemporaryFileInADirectoryThatWasMovedOut(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		f.writeFile("inner/large", 5<<20)
		require.NoError(t, f.writer.MkdirAll(t.Context(), "/site/inner/extra", 0o755))
		getModifyTime := func() int64 {
			info, err := f.reader.Stat(t.Context(), "/kept")
			require.NoError(t, err)
			return info.ModTime().UnixNano()
		}

		var afterMove int64
		options := f.getOptions(transfer.Options{DeletesExtras: true})
		options.Parallelism = 1
		options.OnChange = func(action transfer.Action, _ string) {
			if action == transfer.ActionDelete {
				require.NoError(t, f.reader.Rename(t.Context(), "/site/inner", "/kept"))
				afterMove = getModifyTime()
			}
		}
		require.Error(t, transfer.Sync(t.Context(), f.source, "kivo:/site", options, &transfer.Progress{}))
		require.Equal(t, afterMove, getModifyTime())
	})
}

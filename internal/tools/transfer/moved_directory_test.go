package transfer_test

import (
	"fmt"
	"os"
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

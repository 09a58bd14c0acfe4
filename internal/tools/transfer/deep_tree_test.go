package transfer_test

import (
	"fmt"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/transfer"
)

func TestRemoveJoinsADeepRemovalInProgress(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		root := strings.Repeat("/d", 64)
		require.NoError(t, f.writer.MkdirAll(t.Context(), root+"/outer/inner", 0o755))
		outer, err := f.writer.Resolve(t.Context(), root+"/outer")
		require.NoError(t, err)
		require.NoError(t, f.writer.Rename(t.Context(), root+"/outer", fmt.Sprintf("%s/.kivo-removing-%d", root, uint64(outer.Inode))))

		options, progress, renamedCount := f.getOptions(recursive), &transfer.Progress{}, 0
		options.OnChange = func(_ transfer.Action, removedPath string) {
			if strings.HasPrefix(path.Base(removedPath), ".kivo-removing-") {
				renamedCount++
			}
		}
		require.NoError(t, transfer.Remove(t.Context(), []string{"kivo:/d"}, options, progress))
		require.Equal(t, 2, renamedCount)
		require.EqualValues(t, 66, progress.Deleted.Load())
		require.Empty(t, f.listVolume("/"))
	})
}

package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/transfer"
)

func TestRepeatedRestoreOfMissingFilesEqualsAnUninterruptedOne(t *testing.T) {
	runRestoreFixture(t, func(t *testing.T, f *fixture, original map[string]inodeSummary) {
		for _, changeLimit := range []int64{1, 2, 200, 550} {
			require.NoError(t, f.writer.RemoveAll(t.Context(), "imported"))
			ctx, cancel := context.WithCancel(t.Context())
			var changeCount atomic.Int64
			options := f.getOptions(transfer.Options{KeepsExisting: true, OnChange: func(transfer.Action, string) {
				if changeCount.Add(1) == changeLimit {
					cancel()
				}
			}})
			require.ErrorIs(t, transfer.Restore(ctx, "before", destination, "", options, &transfer.Progress{}), context.Canceled)
			cancel()
			_, err := f.restore(destination, "", transfer.Options{KeepsExisting: true})
			require.NoError(t, err)
			require.Equal(t, original, f.summarizeDestination(), "interrupted after %d changes", changeLimit)
			entries, err := f.reader.ReadDir(t.Context(), "imported")
			require.NoError(t, err)
			require.Len(t, entries, 1, "no marker remains")
		}
	})
}

func TestRestoreOfMissingNamesLinksOnlyUnchangedFiles(t *testing.T) {
	runRestoreFixture(t, func(t *testing.T, f *fixture, _ map[string]inodeSummary) {
		ctx, keptPath, missingPath := t.Context(), destination+"/hashed/07/link", destination+"/wide/file299"
		for _, isEdited := range []bool{false, true} {
			require.NoError(t, f.writer.Remove(ctx, missingPath))
			for number := range 7 {
				require.NoError(t, f.writer.Remove(ctx, fmt.Sprintf("%s/hashed/%02x/link", destination, number)))
			}
			if isEdited {
				require.NoError(t, f.writer.WriteFile(ctx, keptPath, []byte("edited"), 0))
			}
			_, err := f.restore(destination, "", transfer.Options{KeepsExisting: true})
			require.NoError(t, err)
			kept, keptErr := f.writer.Resolve(ctx, keptPath)
			restored, restoredErr := f.writer.Resolve(ctx, missingPath)
			require.NoError(t, errors.Join(keptErr, restoredErr))
			require.Equal(t, !isEdited, kept.Inode == restored.Inode)
			require.EqualValues(t, 299*20, restored.Size)
		}
	})
}

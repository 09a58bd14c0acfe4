package transfer_test

import (
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/mountapi"
	"github.com/kivane/kivo/internal/tools/transfer"
)

// requireRefusalAfterAnyFailure repeats run, and fails another one of its path resolutions each time.
func (f *fixture) requireRefusalAfterAnyFailure(expected string, run func(transfer.Options) error) {
	for failingIndex := 0; ; failingIndex++ {
		options, callCount := f.getOptions(transfer.Options{IsRecursive: true}), 0
		options.Connect = func(context.Context, *mountapi.Location) (*client.Client, error) {
			if callCount++; callCount == failingIndex+1 {
				return nil, syscall.EIO
			}
			return f.writer, nil
		}
		err := run(options)
		require.Error(f.t, err, "resolution %d failed", failingIndex)
		if callCount <= failingIndex {
			require.ErrorContains(f.t, err, expected)
			return
		}
	}
}

func TestFailedResolutionDoesNotReplaceAFileByItsSymlink(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.writer.MkdirAll(t.Context(), "/links", 0o755))
		require.NoError(t, f.writer.WriteFile(t.Context(), "/file", []byte("content"), 0o644))
		require.NoError(t, f.writer.Symlink(t.Context(), "../file", "/links/file"))
		f.requireRefusalAfterAnyFailure("whose data would be lost", func(options transfer.Options) error {
			return transfer.Copy(t.Context(), []string{"kivo:/links/file"}, "kivo:/file", options, &transfer.Progress{})
		})
	})
}

func TestFailedResolutionDoesNotDeleteTheSubdirectoryOfTheSameName(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		f.writeFile("shop/file", 1)
		require.NoError(t, f.writer.MkdirAll(t.Context(), "/plugins/shop", 0o755))
		f.requireRefusalAfterAnyFailure("end the source with a slash", func(options transfer.Options) error {
			options.DeletesExtras = true
			return transfer.Sync(t.Context(), f.getPath("shop"), "kivo:/plugins", options, &transfer.Progress{})
		})
	})
}

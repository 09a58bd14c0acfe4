package transfer_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/transfer"
)

func TestCopyAcceptsTheUnresolvableSymlinkThatSyncRefuses(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		for name, expected := range map[string]string{"dangling": "missing", "loop": "loop"} {
			require.NoError(t, os.Symlink(expected, f.getPath(name)))
			require.Error(t, transfer.Sync(t.Context(), f.getPath(name), "kivo:/"+name, f.getOptions(transfer.Options{}), &transfer.Progress{}))
			require.NoError(t, f.copyPaths(recursive, f.getPath(name), "kivo:/"+name))
			target, err := f.reader.Readlink(t.Context(), name)
			require.NoError(t, err)
			require.Equal(t, expected, target)
		}
	})
}

func TestSyncCopiesButDeletesNothingAfterASymlinkSwitch(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		f.writeFile("outer/inner/page", 10)
		require.NoError(t, f.writer.MkdirAll(ctx, "/releases/2", 0o755))
		f.syncPaths(transfer.Options{}, f.source, "kivo:/releases/1")
		switchSymlink := func(target string) {
			require.NoError(t, f.reader.Symlink(ctx, target, "/next"))
			require.NoError(t, f.reader.Rename(ctx, "/next", "/current"))
		}
		for _, hasExtra := range []bool{false, true} {
			switchSymlink("releases/../releases/1")
			backup := t.TempDir()
			extra := filepath.Join(backup, "outer/inner/extra")
			// The deletion of the marker precedes the listing of any subdirectory.
			require.NoError(t, os.Mkdir(filepath.Join(backup, "marker"), 0o755))
			if hasExtra {
				require.NoError(t, os.MkdirAll(extra, 0o755))
			}
			var once sync.Once
			options := f.getOptions(transfer.Options{DeletesExtras: true})
			options.Parallelism = 1
			options.OnChange = func(transfer.Action, string) { once.Do(func() { switchSymlink("/releases/2") }) }
			if err := transfer.Sync(ctx, "kivo:/current/", backup, options, &transfer.Progress{}); hasExtra {
				require.Error(t, err)
				require.DirExists(t, extra)
			} else {
				require.NoError(t, err)
			}
			require.FileExists(t, filepath.Join(backup, "outer/inner/page"))
		}
	})
}

func TestSyncFailsIfTheFormerTargetOfASymlinkLosesFiles(t *testing.T) {
	for name, source := range map[string]string{"path ends in a dot": "kivo:/current/site/.", "path ends in a name": "kivo:/current/site"} {
		t.Run(name, func(t *testing.T) {
			runEmptyFixture(t, func(t *testing.T, f *fixture) {
				ctx := t.Context()
				f.writeFile("site/inner/page", 10)
				switchSymlink := func(target string) {
					require.NoError(t, f.reader.Symlink(ctx, target, "/next"))
					require.NoError(t, f.reader.Rename(ctx, "/next", "/current"))
				}
				f.syncPaths(transfer.Options{}, f.source, "kivo:/release-2")
				for _, hasCopy := range []bool{false, true} {
					f.syncPaths(transfer.Options{}, f.source, "kivo:/release-1")
					switchSymlink("release-1")
					backup := t.TempDir()
					if hasCopy {
						f.syncPaths(transfer.Options{}, source, backup)
					}
					// The deletion of the marker precedes the listing of any subdirectory.
					require.NoError(t, os.Mkdir(filepath.Join(backup, "marker"), 0o755))
					deploy := sync.OnceFunc(func() {
						switchSymlink("release-2")
						require.NoError(t, f.reader.Remove(ctx, "/release-1/site/inner/page"))
					})
					options := f.getOptions(transfer.Options{DeletesExtras: true})
					options.Parallelism, options.OnChange = 1, func(transfer.Action, string) { deploy() }
					assert.Error(t, transfer.Sync(ctx, source, backup, options, &transfer.Progress{}))
					if hasCopy {
						require.FileExists(t, filepath.Join(backup, "inner/page"))
					}
				}
			})
		})
	}
}

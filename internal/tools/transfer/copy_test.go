package transfer_test

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/transfer"
)

var recursive = transfer.Options{IsRecursive: true}

func (f *fixture) copyPaths(options transfer.Options, paths ...string) error {
	return transfer.Copy(f.t.Context(), paths[:len(paths)-1], paths[len(paths)-1], f.getOptions(options), &transfer.Progress{})
}

// syncPaths returns the sorted changes, with paths relative to target.
func (f *fixture) syncPaths(options transfer.Options, source, target string) (changes []string) {
	f.t.Helper()
	options.OnChange = func(action transfer.Action, path string) {
		changes = append(changes, fmt.Sprint(action, " ", strings.TrimPrefix(path, target)))
	}
	require.NoError(f.t, transfer.Sync(f.t.Context(), source, target, f.getOptions(options), &transfer.Progress{}), "%q", f.failures)
	slices.Sort(changes)
	return changes
}

func (f *fixture) listVolume(path string) (names []string) {
	entries, err := f.reader.ReadDir(f.t.Context(), path)
	require.NoError(f.t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestCopyKeepsEverythingInAllDirections(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		expected, local := f.summarizeSource(), filepath.Join(t.TempDir(), "copy")
		// The second round replaces every file.
		for range 2 {
			options := transfer.Options{IsRecursive: true, IsExactDestination: true}
			require.NoError(t, f.copyPaths(options, f.source, "kivo:/first"), "%q", f.failures)
			require.NoError(t, f.copyPaths(options, "kivo:first", "kivo:/second"), "%q", f.failures)
			require.NoError(t, f.copyPaths(options, "kivo:/second", local), "%q", f.failures)
			require.Equal(t, expected, f.summarizeLocal(local))
		}
		require.Equal(t, expected, f.summarizeVolume("/second"))
		var sparse syscall.Stat_t
		require.NoError(t, syscall.Stat(local+"/sparse", &sparse))
		require.Less(t, sparse.Blocks*512, sparse.Size/4)
	})
}

func TestCopyPlacesOperandsAsCpDoes(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		f.writeFile("tree/inner", 1)
		f.writeFile("file", 2)
		require.NoError(t, os.Symlink("tree/inner", f.getPath("symlink")))
		require.NoError(t, f.writer.MkdirAll(t.Context(), "/site/content", 0o755))
		require.NoError(t, f.writer.Symlink(t.Context(), "content", "/site/alias"))

		require.NoError(t, f.copyPaths(recursive, f.getPath("tree")+"/", f.getPath("file"), f.getPath("symlink"), "kivo:/site"))
		require.NoError(t, f.copyPaths(recursive, f.getPath("tree")+"/.", "kivo:/site/alias"))
		require.NoError(t, f.copyPaths(recursive, f.getPath("tree"), "kivo:/site/renamed/"))
		require.NoError(t, f.copyPaths(transfer.Options{}, f.getPath("symlink"), "kivo:/site/content/"))
		require.NoError(t, f.copyPaths(transfer.Options{}, "kivo:/site/symlink", "kivo:/site/followed"))
		require.NoError(t, f.writer.Symlink(t.Context(), "content", "/site/replaced"))
		require.NoError(t, f.copyPaths(transfer.Options{IsExactDestination: true}, f.getPath("file"), "kivo:/site/replaced"))
		types := map[string]uint32{}
		for path, summary := range f.summarizeVolume("/site") {
			types[path] = summary.Mode & syscall.S_IFMT
		}
		require.Equal(t, map[string]uint32{
			"": syscall.S_IFDIR, "/tree": syscall.S_IFDIR, "/tree/inner": syscall.S_IFREG, "/file": syscall.S_IFREG, "/symlink": syscall.S_IFLNK,
			"/alias": syscall.S_IFLNK, "/content": syscall.S_IFDIR, "/content/inner": syscall.S_IFREG, "/content/symlink": syscall.S_IFREG,
			"/renamed": syscall.S_IFDIR, "/renamed/inner": syscall.S_IFREG, "/followed": syscall.S_IFREG, "/replaced": syscall.S_IFREG,
		}, types)
	})
}

func TestSyncMakesExactlyTheChangesOfItsDryRun(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		for _, name := range []string{"same", "edited", "mode", "removed/deep/file", "to-file/file", "to-directory"} {
			f.writeFile(name, 10)
		}
		local := t.TempDir()
		f.syncPaths(transfer.Options{}, f.source, "kivo:/site")
		f.syncPaths(transfer.Options{}, "kivo:/site", local)
		before := f.summarizeSource()
		for _, name := range []string{"removed", "to-file", "to-directory"} {
			require.NoError(t, os.RemoveAll(f.getPath(name)))
		}
		for _, name := range []string{"edited", "to-file", "to-directory/file"} {
			f.writeFile(name, 11)
		}
		require.NoError(t, os.Chmod(f.getPath("mode"), 0o400))
		require.NoError(t, os.Link(f.getPath("same"), f.getPath("to-directory/link")))
		expected := []string{
			"copy /edited", "copy /to-directory", "copy /to-directory/file", "copy /to-directory/link", "copy /to-file", "delete /removed",
			"delete /removed/deep", "delete /removed/deep/file", "delete /to-file", "delete /to-file/file", "update ", "update /mode",
		}

		dryRun, deleting := transfer.Options{DeletesExtras: true, IsDryRun: true}, transfer.Options{DeletesExtras: true}
		require.Equal(t, expected, f.syncPaths(dryRun, f.source, "kivo:/site"))
		require.Equal(t, before, f.summarizeVolume("/site"))
		require.Equal(t, expected, f.syncPaths(deleting, f.source, "kivo:/site"))
		require.Equal(t, expected, f.syncPaths(dryRun, "kivo:/site", local))
		require.Equal(t, before, f.summarizeLocal(local))
		require.Equal(t, expected, f.syncPaths(deleting, "kivo:/site", local))
		require.Equal(t, f.summarizeSource(), f.summarizeLocal(local))
		require.Empty(t, f.syncPaths(deleting, f.source, "kivo:/site"))
		require.Empty(t, f.syncPaths(deleting, "kivo:/site", local))
	})
}

func TestBadOperandsChangeNothing(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		f.writeFile("site/plugin/file", 1)
		f.writeFile("site/file", 1)
		require.NoError(t, f.copyPaths(recursive, f.getPath("site"), "kivo:/"))
		require.NoError(t, f.writer.Symlink(t.Context(), "/site/plugin", "/alias"))
		require.NoError(t, f.writer.Symlink(t.Context(), "site/file", "/file-alias"))
		require.NoError(t, syscall.Mkfifo(f.getPath("fifo"), 0o600))
		require.NoError(t, os.Symlink("fifo", f.getPath("stdout")))
		volumeBefore, localBefore := f.summarizeVolume("/"), f.summarizeSource()

		for commandLine, expected := range map[string]string{
			"cp -r @/site @/missing kivo:/site":        "no such file",
			"cp -r @/site kivo:/missing/site":          "no such file",
			"cp @/site kivo:/new":                      "needs --recursive",
			"cp @/site/file/ kivo:/new":                "not a directory",
			"cp @/site/file kivo:/new/":                "not a directory",
			"cp -r @/site @/site/file kivo:/new":       "not a directory",
			"cp @/site/file @/site/plugin/file kivo:/": "would both be copied",
			"cp -r @/site kivo:/site/file":             "only one of the two is a directory",
			"cp -r @/site @/new":                       "not in a Kivo mount",
			"cp kivo:/site/file kivo:/site":            "the same file",
			"cp -r kivo:/file-alias kivo:/site/file":   "link to the destination",
			"sync kivo:/file-alias kivo:/site/file":    "link to the destination",
			"cp kivo:/site/file @/fifo":                "is a special file",
			"sync kivo:/site/file @/fifo":              "is a special file",
			"cp @/fifo kivo:/site/file":                "is a special file",
			"cp kivo:/site/file @/stdout":              "is a symbolic link",
			"cp -r kivo:/site kivo:/alias/new":         "into itself",
			"cp -r kivo:/ kivo:/new":                   "into itself",
			"sync kivo:/site kivo:/site/plugin/..":     "the same file",
			"sync kivo:/site/plugin/ kivo:/site":       "--delete would remove it",
			"sync @/site/plugin kivo:/site":            `--delete would remove "kivo:/site/plugin"`,
			"sync @/missing kivo:/site":                "no such file",
			"rm -r kivo:/site kivo:/":                  "refusing to remove the root",
			"rm -r kivo:/site/..":                      "refusing to remove the root",
			"rm -r kivo:/site/.":                       `refusing to remove "."`,
			"rm -r kivo:/site kivo:/missing":           "no such file",
			"rm -r kivo:/alias/":                       "not a directory",
			"rm kivo:/site/file kivo:/site":            "needs --recursive",
			"rm -r @/site":                             "not in a Kivo mount",
		} {
			words := strings.Fields(strings.ReplaceAll(commandLine, "@", f.source))
			options, paths := transfer.Options{}, words[1:]
			if options.IsRecursive = paths[0] == "-r"; options.IsRecursive {
				paths = paths[1:]
			}
			var err error
			switch words[0] {
			case "cp":
				err = f.copyPaths(options, paths...)
			case "sync":
				err = transfer.Sync(t.Context(), paths[0], paths[1], f.getOptions(transfer.Options{DeletesExtras: true}), &transfer.Progress{})
			case "rm":
				err = f.removePaths(options, paths...)
			}
			assert.ErrorContains(t, err, expected, commandLine)
		}
		require.Equal(t, volumeBefore, f.summarizeVolume("/"))
		require.Equal(t, localBefore, f.summarizeSource())
	})
}

func TestReadersSeeOnlyWholeFilesDuringReplacement(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		ctx, sizes := t.Context(), map[string]int{"inline": 100, "chunk": 100 << 10, "large": 2 << 20, "moved": 100}
		deployVersion := func(version byte, target string) {
			for name, size := range sizes {
				require.NoError(t, os.WriteFile(f.getPath(name), bytes.Repeat([]byte{version}, size), 0o644))
			}
			require.NoError(t, f.copyPaths(recursive, f.source+"/.", target), "%q", f.failures)
		}
		deployVersion(0, "kivo:/site")
		// This directory is in another shard.
		deployVersion(0, "kivo:/2027")
		require.NoError(t, f.writer.Rename(ctx, "/2027/moved", "/site/moved"))

		var readers sync.WaitGroup
		running, stop := context.WithCancel(ctx)
		defer readers.Wait()
		defer stop()
		for name, size := range sizes {
			reader := f.connect("east")
			readers.Go(func() {
				for ; running.Err() == nil; time.Sleep(40 * time.Millisecond) {
					content, err := reader.ReadFile(ctx, "/site/"+name)
					if !assert.NoError(t, err) || !assert.Equal(t, size, len(content)) || !assert.Equal(t, size, bytes.Count(content, content[:1])) {
						return
					}
				}
			})
		}
		opened, err := f.reader.OpenFile(ctx, "/site/chunk", os.O_RDONLY, 0)
		require.NoError(t, err)
		buffered, err := f.reader.OpenFile(ctx, "/site/inline", os.O_WRONLY, 0)
		require.NoError(t, err)
		for version := byte(1); version <= 3; version++ {
			_, err := buffered.WriteAt(bytes.Repeat([]byte{99}, sizes["inline"]), 0)
			require.NoError(t, err)
			deployVersion(version, "kivo:/site")
			require.NoError(t, buffered.Sync())
			for name := range sizes {
				content, err := f.reader.ReadFile(ctx, "/site/"+name)
				require.NoError(t, err)
				require.Equal(t, version, content[0], name)
			}
		}
		content, err := io.ReadAll(opened)
		require.NoError(t, err)
		require.Equal(t, make([]byte, sizes["chunk"]), content, "an open file keeps its content")
		require.NoError(t, opened.Close())
		require.NoError(t, buffered.Close())
		require.Equal(t, slices.Sorted(maps.Keys(sizes)), f.listVolume("/site"))
	})
}

func TestConcurrentCopiesOfOneTreeBothSucceed(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		for number := range 40 {
			f.writeFile(fmt.Sprintf("%02d/file%d", number%4, number), number*200)
		}
		require.NoError(t, os.Symlink("target", f.getPath("symlink")))
		other := *f
		other.writer = f.connect("east")
		var copies sync.WaitGroup
		for _, current := range []*fixture{f, &other} {
			copies.Go(func() {
				assert.NoError(t, current.copyPaths(recursive, f.source+"/.", "kivo:/site"), "%q", &current.failures)
			})
		}
		copies.Wait()
		require.Equal(t, f.summarizeSource(), f.summarizeVolume("/site"))
	})
}

func TestInterruptedCopyLeavesNoPartialFile(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		f.writeFile("large", 2<<20)
		require.NoError(t, os.Symlink("target", f.getPath("symlink")))
		require.NoError(t, f.copyPaths(recursive, f.source, "kivo:/site"))
		expected, interruptionCount := f.summarizeSource(), 0
		for timeout := 10 * time.Millisecond; ; timeout += 20 * time.Millisecond {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			err := transfer.Copy(ctx, []string{f.source + "/."}, "kivo:/site", f.getOptions(recursive), &transfer.Progress{})
			cancel()
			actual := f.summarizeVolume("/site")
			if err == nil {
				require.Equal(t, expected, actual)
				break
			}
			// Only the time of the directory may differ.
			actual[""] = expected[""]
			require.Equal(t, expected, actual)
			interruptionCount++
		}
		require.Greater(t, interruptionCount, 2)
	})
}

func TestRepeatedRunRemovesTheTemporaryFilesOfAKilledOne(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		f.writeFile("file", 1)
		getTemporaryName := func(name string) string {
			return fmt.Sprintf(".kivo-partial-%08x-RANDOM", crc32.ChecksumIEEE([]byte(name)))
		}
		require.NoError(t, f.writer.Mkdir(t.Context(), "/site", 0o755))
		require.NoError(t, f.writer.WriteFile(t.Context(), "/site/"+getTemporaryName("unrelated"), nil, 0o600))
		for _, source := range []string{f.getPath("file"), f.source + "/."} {
			require.NoError(t, f.writer.WriteFile(t.Context(), "/site/"+getTemporaryName("file"), nil, 0o600))
			require.NoError(t, f.copyPaths(recursive, source, "kivo:/site"))
			require.Equal(t, []string{getTemporaryName("unrelated"), "file"}, f.listVolume("/site"))
		}
	})
}

func TestGrowingLogIsCopiedAsAPrefix(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		require.NoError(t, f.reader.WriteFile(ctx, "/log", bytes.Repeat([]byte("x"), 2<<20), 0o644))
		log, err := f.reader.OpenFile(ctx, "/log", os.O_WRONLY|os.O_APPEND|os.O_SYNC, 0)
		require.NoError(t, err)
		var appender sync.WaitGroup
		running, stop := context.WithCancel(ctx)
		appender.Go(func() {
			for running.Err() == nil {
				_, err := log.Write([]byte("x"))
				assert.NoError(t, err)
			}
		})
		time.Sleep(time.Second)
		err = f.copyPaths(transfer.Options{}, "kivo:/log", "kivo:/copy")
		stop()
		appender.Wait()
		require.NoError(t, err)
		require.NoError(t, log.Close())
		content, err := f.reader.ReadFile(ctx, "/copy")
		require.NoError(t, err)
		require.Greater(t, len(content), 2<<20)
		require.Equal(t, len(content), bytes.Count(content, []byte("x")))
	})
}

func TestSyncRefusesADanglingSource(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, os.Symlink("missing", f.getPath("current")))
		err := transfer.Sync(t.Context(), f.getPath("current"), "kivo:/backup", f.getOptions(transfer.Options{}), &transfer.Progress{})
		require.ErrorIs(t, err, syscall.ENOENT)
	})
}

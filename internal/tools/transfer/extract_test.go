package transfer_test

import (
	"archive/tar"
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/tools/archivetree"
	"github.com/kivane/kivo/internal/tools/transfer"
)

// buildArchive returns a tar archive of the fixture's source, followed by extras.
func (f *fixture) buildArchive(extras ...*tar.Header) transfer.Archive {
	var buffer bytes.Buffer
	writer := tar.NewWriter(&buffer)
	require.NoError(f.t, writer.AddFS(os.DirFS(f.source)))
	for _, header := range extras {
		require.NoError(f.t, writer.WriteHeader(header))
	}
	require.NoError(f.t, writer.Close())
	return transfer.Archive{Options: archivetree.Options{MaxSize: archivetree.DefaultMaxSize}, Name: "site.tar", Input: &buffer, Umask: 0o022}
}

func (f *fixture) extractArchive(ctx context.Context, archive transfer.Archive, options transfer.Options) error {
	return transfer.Extract(ctx, archive, transfer.VolumePrefix+"/site", f.getOptions(options), &transfer.Progress{})
}

// requireSite also requires that the root has nothing else.
func (f *fixture) requireSite(expected map[string]inodeSummary) {
	require.Equal(f.t, expected, f.summarizeVolume("/site"))
	entries, err := f.reader.ReadDir(f.t.Context(), "/")
	require.NoError(f.t, err)
	require.Len(f.t, entries, 1)
}

func TestExtractPublishesTheTreeByOneRename(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		for number := range 300 {
			f.writeFile(fmt.Sprintf("nested/%02x/file%d", number%20, number), number*20)
		}
		f.writeFile("large", 5<<20)
		require.NoError(t, os.Symlink("../large", f.getPath("nested/symlink")))
		watcher, err := f.reader.Watch(ctx, "/", "")
		require.NoError(t, err)
		defer watcher.Close()
		modifyTime := time.Unix(1e9, 0)
		require.NoError(t, f.extractArchive(ctx, f.buildArchive(
			&tar.Header{Name: "tool", Typeflag: tar.TypeReg, Mode: 0o6777, Uid: 77, ModTime: modifyTime},
			&tar.Header{Name: "nested/link", Typeflag: tar.TypeLink, Linkname: "tool"},
		), transfer.Options{}))
		for _, expected := range []client.EventKind{client.EventCreated, client.EventRenamed} {
			event, err := watcher.Next(ctx)
			require.NoError(t, err)
			require.Equal(t, expected, event.Kind)
			require.Equal(t, expected == client.EventRenamed, event.Name == "site")
		}

		actual, source := f.summarizeVolume("/site"), f.summarizeSource()
		require.Len(t, actual, len(source)+2)
		for name, expected := range source {
			require.Equal(t, expected.Checksum, actual[name].Checksum, name)
			require.Equal(t, expected.Mode&syscall.S_IFMT, actual[name].Mode&syscall.S_IFMT, name)
		}
		expected := inodeSummary{Mode: syscall.S_IFREG | 0o755, UID: uint32(os.Geteuid()), GID: uint32(os.Getegid()), ModifyTime: modifyTime.UnixNano(), FirstPath: "/nested/link"}
		require.Equal(t, expected, actual["/tool"])
	})
}

func TestExtractReplacesATreeOnlyWholeAndOnRequest(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		f.writeFile("old/file", 10)
		require.NoError(t, f.writer.Mkdir(ctx, "/site", 0o755))
		require.NoError(t, f.extractArchive(ctx, f.buildArchive(), transfer.Options{}))
		original := f.summarizeVolume("/site")
		require.NoError(t, os.Rename(f.getPath("old"), f.getPath("new")))
		buildReplacement := func(extras ...*tar.Header) transfer.Archive {
			archive := f.buildArchive(extras...)
			archive.IsReplacing = true
			return archive
		}

		require.ErrorContains(t, f.extractArchive(ctx, f.buildArchive(), transfer.Options{}), "--replace")
		require.ErrorIs(t, f.extractArchive(ctx, buildReplacement(&tar.Header{Name: "../outside", Typeflag: tar.TypeReg}), transfer.Options{}), archivetree.ErrOutside)
		interrupted, cancel := context.WithCancel(ctx)
		defer cancel()
		require.ErrorIs(t, f.extractArchive(interrupted, buildReplacement(), transfer.Options{OnChange: func(transfer.Action, string) { cancel() }}), context.Canceled)
		f.requireSite(original)

		require.NoError(t, f.extractArchive(ctx, buildReplacement(), transfer.Options{OnChange: func(_ transfer.Action, path string) {
			if !strings.HasPrefix(path, transfer.VolumePrefix+"/site") {
				t.Errorf("the change of %q names no path of the destination", path)
			}
		}}))
		replaced := f.summarizeVolume("/site")
		require.Contains(t, replaced, "/new/file")
		require.NotContains(t, replaced, "/old")
		f.requireSite(replaced)
	})
}

func TestExtractRemovesTheOldTreeAfterAnInterrupt(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		f.writeFile("old/file", 10)
		require.NoError(t, f.extractArchive(t.Context(), f.buildArchive(), transfer.Options{}))
		require.NoError(t, os.Rename(f.getPath("old"), f.getPath("new")))
		archive := f.buildArchive()
		archive.IsReplacing = true
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		require.NoError(t, f.extractArchive(ctx, archive, transfer.Options{OnChange: func(action transfer.Action, _ string) {
			if action == transfer.ActionDelete {
				cancel()
			}
		}}))
		require.Error(t, ctx.Err())
		require.Equal(t, []string{"site"}, f.listVolume("/"))
		require.Equal(t, []string{"new"}, f.listVolume("/site"))
	})
}

func TestExtractPublishesNothingIfAPathFails(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		f.writeFile("file", 10)
		f.writeFile("nested/file", 10)
		err := f.extractArchive(t.Context(), f.buildArchive(), transfer.Options{OnChange: func(action transfer.Action, path string) {
			// Files precede subdirectories, so this takes the name first.
			if entries, err := f.reader.ReadDir(t.Context(), "/"); err == nil && action == transfer.ActionCopy && strings.HasSuffix(path, "site/file") {
				_ = f.reader.Symlink(t.Context(), "target", entries[0].Name()+"/nested")
			}
		}})
		require.ErrorContains(t, err, "1 paths failed")
		entries, err := fs.ReadDir(f.reader.FS(t.Context()), ".")
		require.NoError(t, err)
		require.Empty(t, entries)
	})
}

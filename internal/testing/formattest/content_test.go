package formattest

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/volume"
)

// These describe the archived volume, so they must not change.
const (
	subdirectoryCount = 24
	holeSize          = 1 << 20
	binaryName        = "name-\xff\x01"
)

var (
	modifyTime = time.Unix(1_234_567_890, 123_456_789)
	fileSizes  = map[string]int{"empty": 0, "inline": 100, binaryName: 4096, "small": 50_000, "medium": 300_000, "bulk": volume.MaxChunkSize + 5_000}
)

// generateContent compresses well, and differs between names and between the blocks of a file.
func generateContent(name string, size int) (content []byte) {
	for len(content) < size {
		content = append(content, bytes.Repeat(fmt.Appendf(nil, "%s %d\n", name, len(content)), 1000)...)
	}
	return content[:size]
}

func writeAt(t *testing.T, writer *client.Client, name string, content []byte, offset int64) {
	file, err := writer.OpenFile(t.Context(), name, os.O_WRONLY|os.O_CREATE, 0o644)
	require.NoError(t, err)
	_, err = file.WriteAt(content, offset)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// writeTree creates each kind of inode, extent and attribute below root.
func writeTree(t *testing.T, writer *client.Client, root string) {
	ctx := t.Context()
	require.NoError(t, writer.Mkdir(ctx, root, 0o755))
	for name, size := range fileSizes {
		require.NoError(t, writer.WriteFile(ctx, root+"/"+name, generateContent(name, size), 0o644))
	}
	writeAt(t, writer, root+"/edited", generateContent("edited", 20_000), holeSize)
	writeAt(t, writer, root+"/edited", []byte("patch"), holeSize+10)
	require.NoError(t, writer.Truncate(ctx, root+"/edited", holeSize+15_000))
	require.NoError(t, writer.Chown(ctx, root+"/inline", 1001, 1002))
	require.NoError(t, writer.Chmod(ctx, root+"/inline", 0o640))
	require.NoError(t, writer.Chtimes(ctx, root+"/inline", modifyTime, modifyTime))
	require.NoError(t, writer.Inodes().SetXattr(ctx, resolve(t, writer, root+"/inline").Inode, "user.key", []byte("value"), 0))
	require.NoError(t, writer.Symlink(ctx, "inline", root+"/symlink"))
	_, err := writer.Inodes().MakeNode(ctx, resolve(t, writer, root).Inode, "fifo", client.NewInode{Mode: syscall.S_IFIFO | 0o600})
	require.NoError(t, err)
	for index := range subdirectoryCount {
		directory := fmt.Sprint(root, "/directory-", index)
		require.NoError(t, writer.Mkdir(ctx, directory, 0o750))
		require.NoError(t, writer.Link(ctx, root+"/small", directory+"/link"))
		require.NoError(t, writer.WriteFile(ctx, root+"/temporary", []byte(directory), 0o644))
		require.NoError(t, writer.Rename(ctx, root+"/temporary", directory+"/renamed"))
	}
	require.NoError(t, writer.WriteFile(ctx, root+"/removed", generateContent("removed", 10_000), 0o644))
	require.NoError(t, writer.Remove(ctx, root+"/removed"))
}

func resolve(t *testing.T, reader *client.Client, name string) client.Attributes {
	attributes, err := reader.Resolve(t.Context(), name)
	require.NoError(t, err)
	return attributes
}

func requireContent(t *testing.T, reader *client.Client, name string, expected []byte) {
	actual, err := reader.ReadFile(t.Context(), name)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "content of %q", name)
}

// requireTree reads back everything that writeTree wrote.
func requireTree(t *testing.T, reader *client.Client, root string) {
	ctx, expectedNames := t.Context(), []string{"edited", "fifo", "symlink"}
	for name, size := range fileSizes {
		requireContent(t, reader, root+"/"+name, generateContent(name, size))
		expectedNames = append(expectedNames, name)
	}
	edited := append(make([]byte, holeSize), generateContent("edited", 15_000)...)
	copy(edited[holeSize+10:], "patch")
	requireContent(t, reader, root+"/edited", edited)

	attributes := resolve(t, reader, root+"/inline")
	require.Equal(t, []uint32{syscall.S_IFREG | 0o640, 1001, 1002}, []uint32{attributes.Mode, attributes.UID, attributes.GID})
	require.True(t, modifyTime.Equal(attributes.ModifyTime), "modification time is %s", attributes.ModifyTime)
	value, err := reader.Inodes().GetXattr(ctx, attributes.Inode, "user.key")
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
	target, err := reader.Readlink(ctx, root+"/symlink")
	require.NoError(t, err)
	require.Equal(t, "inline", target)
	require.EqualValues(t, syscall.S_IFIFO|0o600, resolve(t, reader, root+"/fifo").Mode)

	linked, shards := resolve(t, reader, root+"/small"), map[volume.ShardID]bool{}
	require.EqualValues(t, 1+subdirectoryCount, linked.LinkCount)
	for index := range subdirectoryCount {
		name := fmt.Sprint("directory-", index)
		expectedNames = append(expectedNames, name)
		require.Equal(t, linked.Inode, resolve(t, reader, root+"/"+name+"/link").Inode)
		requireContent(t, reader, root+"/"+name+"/renamed", []byte(root+"/"+name))
		shards[volume.InodeID(resolve(t, reader, root+"/"+name).Inode).Shard()] = true
	}
	require.Greater(t, len(shards), 1, "no link crosses shards")

	entries, err := reader.ReadDir(ctx, root)
	require.NoError(t, err)
	slices.Sort(expectedNames)
	require.True(t, slices.EqualFunc(entries, expectedNames, func(entry fs.DirEntry, name string) bool { return entry.Name() == name }), "entries are %v", entries)
}

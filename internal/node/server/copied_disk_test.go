package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/config"
)

// newStoppedNode returns a node whose data directory, on a real file system, has been used and validated.
func newStoppedNode(t *testing.T) *Node {
	settings := &config.Node{DataDirectory: filepath.Join(t.TempDir(), "data")}
	settings.Cluster = &config.Cluster{ID: "a"}
	node := &Node{Options: Options{Config: settings, FS: vfs.Default}}
	require.NoError(t, node.openDataDirectory())
	require.NoError(t, node.stopHooks[0]())
	require.NoError(t, os.Mkdir(node.DataPath(metadataDirectoryName), 0o700))
	requireCopied(t, node, false)
	require.NoError(t, node.writeCopyCheck(formatInode))
	return node
}

func requireCopied(t *testing.T, node *Node, expected bool) {
	t.Helper()
	actual, err := node.isDirectoryCopied()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func replaceWithCopy(t *testing.T, node *Node) {
	target := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(target, os.DirFS(node.Config.DataDirectory)))
	node.Config.DataDirectory = target
}

func TestCopiedDirectoryIsDetected(t *testing.T) {
	node := newStoppedNode(t)
	require.NoError(t, os.Rename(node.Config.DataDirectory, node.Config.DataDirectory+"-moved"))
	node.Config.DataDirectory += "-moved"
	requireCopied(t, node, false)
	replaceWithCopy(t, node)
	requireCopied(t, node, true)

	backup, err := os.ReadFile(node.DataPath(copyCheckFileName))
	require.NoError(t, err)
	require.NoError(t, node.writeCopyCheck(formatInode))
	requireCopied(t, node, false)
	require.NoError(t, os.WriteFile(node.DataPath(copyCheckFileName), backup, 0o600))
	requireCopied(t, node, true)
}

func TestMarkCopyNeedsTheStoppedNodesOwnData(t *testing.T) {
	node := newStoppedNode(t)
	other := *node.Config
	other.ID++
	require.ErrorContains(t, MarkCopy(node.FS, &other), "belongs to node")
	other.DataDirectory = t.TempDir()
	require.ErrorContains(t, MarkCopy(node.FS, &other), "has no data")
	require.NoError(t, node.openDataDirectory())
	require.ErrorContains(t, MarkCopy(node.FS, node.Config), "another kivo server")
	require.NoError(t, node.stopHooks[1]())
	requireCopied(t, node, false)
	require.NoError(t, MarkCopy(node.FS, node.Config))
	requireCopied(t, node, true)
}

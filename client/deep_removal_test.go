package client_test

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

const chainDepth = 5

// createChain creates /tree and nested directories named "d", each with a file. It returns their inodes by depth.
func (c *testClient) createChain() (chain []client.Inode) {
	for depth := range chainDepth + 1 {
		path := "/tree" + strings.Repeat("/d", depth)
		require.NoError(c.t, c.MkdirAll(c.t.Context(), path, 0o755))
		c.save(path+"/file", nil)
		chain = append(chain, c.stat(path).Inode)
	}
	return chain
}

// removeChain runs a DeepRemoval in /tree, which is root. It calls onStep after each listing and each removal.
func (c *testClient) removeChain(root client.Inode, onStep func()) error {
	path := (*txn.Path)(nil).Extend(txn.Name{Directory: volume.RootInode, Name: "tree"}, volume.InodeID(root))
	return client.RemoveSubdirectories(client.DeepRemoval{
		Inodes: c.Inodes(), Root: root, OnRemove: func(string) { onStep() },
		ListEntries: func(ctx context.Context, directory client.Inode) ([]client.DirectoryEntry, error) {
			defer onStep()
			entries, _, err := c.Inodes().OpenDirectory(directory).ReadAfter(ctx, "", false)
			return entries, err
		},
	}, txn.WithPath(c.t.Context(), path))
}

func (c *testClient) listDescendants(path string) (paths []string) {
	for _, name := range c.listNames(path) {
		if paths = append(paths, path+"/"+name); c.stat(path+"/"+name).Mode&syscall.S_IFMT == syscall.S_IFDIR {
			paths = append(paths, c.listDescendants(path+"/"+name)...)
		}
	}
	return paths
}

func TestDeepRemovalSparesADirectoryThatIsMovedOutAtAnyStep(t *testing.T) {
	const movedDepth = 3
	for name, getSource := range map[string]func(chain []client.Inode) (client.Inode, string){
		"root":     func([]client.Inode) (client.Inode, string) { return client.RootInode, "tree" },
		"own name": func(chain []client.Inode) (client.Inode, string) { return chain[movedDepth-1], "d" },
		"removal name": func(chain []client.Inode) (client.Inode, string) {
			return chain[0], fmt.Sprintf(".kivo-removing-%d", uint64(chain[movedDepth]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				remover, mover := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
				moveCount := 0
				for moveStep, stepCount := 1, 1; moveStep <= stepCount; moveStep++ {
					chain := mover.createChain()
					var expected []string
					isMoved := false
					stepCount = 0
					require.NoError(t, remover.removeChain(chain[0], func() {
						if stepCount++; stepCount != moveStep {
							return
						}
						directory, source := getSource(chain)
						if isMoved = mover.Inodes().Rename(t.Context(), directory, source, client.RootInode, "kept", 0) == nil; isMoved {
							mover.save("/kept/upload", nil)
							expected = mover.listDescendants("/kept")
						}
					}))
					if isMoved {
						moveCount++
						require.Equal(t, expected, mover.listDescendants("/kept"), "step %d", moveStep)
						if name == "own name" {
							require.Contains(t, expected, "/kept"+strings.Repeat("/d", chainDepth-movedDepth)+"/file")
						}
					}
					if name != "root" {
						require.Equal(t, []string{"file"}, mover.listNames("/tree"), "step %d", moveStep)
					}
					require.NoError(t, mover.RemoveAll(t.Context(), "/kept"))
					require.NoError(t, mover.RemoveAll(t.Context(), "/tree"))
				}
				require.NotZero(t, moveCount)
			})
		})
	}
}

func TestConcurrentDeepRemovalsSucceed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		clients := []*testClient{connectClient(t, cluster, "east"), connectClient(t, cluster, "east"), connectClient(t, cluster, "west")}
		root := clients[0].createChain()[0]
		var group errgroup.Group
		for _, remover := range clients {
			group.Go(func() error { return remover.removeChain(root, func() {}) })
		}
		require.NoError(t, group.Wait())
		require.Equal(t, []string{"file"}, clients[0].listNames("/tree"))
	})
}

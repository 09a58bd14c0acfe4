package txn_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

const shardCount = 4

// tree has the directories a, b, a/child and b/empty in shards 0 to 3, and the files a/file and b/file.
type tree struct {
	*namespacetest.Volume
	t           *testing.T
	reader      namespacetest.FileSystem
	a, b, child volume.InodeID
	file        volume.InodeID
}

func newTree(t *testing.T) *tree {
	v := namespacetest.NewVolume(t, shardCount)
	v.StartMaintenance()
	tr := &tree{Volume: v, t: t, reader: namespacetest.FileSystem{Client: v.NewClient(0, 0)}}
	tr.a, tr.b = tr.makeDirectory(volume.RootInode, "a", 0), tr.makeDirectory(volume.RootInode, "b", 1)
	tr.child = tr.makeDirectory(tr.a, "child", 2)
	tr.makeDirectory(tr.b, "empty", 3)
	tr.file = tr.makeFile(tr.a, "file")
	tr.makeFile(tr.b, "file")
	tr.waitForResolutions()
	return tr
}

func (tr *tree) makeDirectory(parent volume.InodeID, name string, shard volume.ShardID) volume.InodeID {
	inode, err := tr.reader.Client.MakeDirectory(parent, name, shard)
	require.NoError(tr.t, err)
	return inode
}

func (tr *tree) makeFile(parent volume.InodeID, name string) volume.InodeID {
	inode, err := tr.reader.Create(uint64(parent), name, syscall.S_IFREG|0o644, 0, "")
	require.NoError(tr.t, err)
	return volume.InodeID(inode)
}

func (tr *tree) waitForResolutions() {
	tr.WaitUntilEmpty(time.Minute, metapb.Queue_QUEUE_INTENTS, metapb.Queue_QUEUE_OUTCOMES)
}

// listPaths returns each reachable path with the shard and link count of its inode.
func (tr *tree) listPaths() map[string]string {
	paths := map[string]string{}
	var walk func(path string, inode uint64)
	walk = func(path string, inode uint64) {
		description, err := tr.reader.Describe(inode)
		require.NoError(tr.t, err, path)
		paths[path] = fmt.Sprintf("shard %d, %d links", volume.InodeID(inode).Shard(), description.LinkCount)
		for name, child := range description.Entries {
			walk(path+"/"+name, child)
		}
	}
	walk("", uint64(volume.RootInode))
	return paths
}

func newName(directory volume.InodeID, name string) txn.Name {
	return txn.Name{Directory: directory, Name: name}
}

func getError[T any](_ T, err error) error { return err }

var crossShardOperations = map[string]func(context.Context, *tree, *namespacetest.Client) error{
	"mkdir": func(_ context.Context, tr *tree, client *namespacetest.Client) error {
		return getError(client.MakeDirectory(tr.a, "new", 1))
	},
	"rmdir": func(ctx context.Context, tr *tree, client *namespacetest.Client) error {
		return getError(client.Coordinator.Rmdir(ctx, newName(tr.b, "empty")))
	},
	"link": func(ctx context.Context, tr *tree, client *namespacetest.Client) error {
		return getError(client.Coordinator.Link(ctx, tr.file, syscall.S_IFREG, newName(tr.b, "link")))
	},
	"replace file": func(ctx context.Context, tr *tree, client *namespacetest.Client) error {
		return getError(client.Coordinator.Rename(ctx, newName(tr.a, "file"), newName(tr.b, "file"), 0))
	},
	"exchange": func(ctx context.Context, tr *tree, client *namespacetest.Client) error {
		return getError(client.Coordinator.Rename(ctx, newName(tr.a, "child"), newName(tr.b, "file"), txn.RenameExchange))
	},
	"replace directory": func(ctx context.Context, tr *tree, client *namespacetest.Client) error {
		if _, err := client.Lookup(ctx, newName(tr.b, "empty")); err != nil {
			return err
		}
		return getError(client.Coordinator.Rename(ctx, newName(tr.a, "child"), newName(tr.b, "empty"), 0))
	},
}

// runWithFault runs operation on a new tree. The messages of its first attempt (the
// prepares, then the resolutions) whose bit is set in mask are delayed or dropped.
func runWithFault(t *testing.T, operation string, mask int, delay time.Duration) (before, after map[string]string, messageCount int, err error) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTree(t)
		before = tr.listPaths()
		client := tr.NewClient(uint64(mask), 70*time.Millisecond)
		client.Intercept = func(volume.ShardID, *metapb.NamespaceOperation) time.Duration {
			if messageCount++; mask&(1<<(messageCount-1)) != 0 {
				return delay
			}
			return 0
		}
		err = crossShardOperations[operation](t.Context(), tr, client)
		if delay == namespacetest.Drop && mask%2 == 0 {
			tr.Fence(client.SessionID())
		}
		// Reads wait for intents, so they see the outcome before and after recovery alike.
		after = tr.listPaths()
		tr.waitForResolutions()
		require.Equal(t, after, tr.listPaths())
		require.Zero(t, tr.RequireConsistent().SkippedInodeCount)
	})
	return before, after, messageCount, err
}

func TestCrashAtEachStepIsAtomic(t *testing.T) {
	for operation := range crossShardOperations {
		t.Run(operation, func(t *testing.T) {
			t.Parallel()
			before, committed, messageCount, err := runWithFault(t, operation, 0, 0)
			require.NoError(t, err)
			require.NotEqual(t, before, committed)
			require.GreaterOrEqual(t, messageCount, 4)
			prepareMask := 1<<(messageCount/2) - 1
			for mask := 1; mask < 1<<messageCount; mask++ {
				if mask&prepareMask != 0 && mask > prepareMask {
					continue // After a lost prepare there are no resolutions.
				}
				_, after, _, err := runWithFault(t, operation, mask, namespacetest.Drop)
				if mask&prepareMask != 0 {
					require.ErrorIs(t, err, namespacetest.ErrLost)
					require.Equal(t, before, after, "lost prepares %b", mask)
				} else {
					require.NoError(t, err)
					require.Equal(t, committed, after, "lost resolutions %b", mask)
				}
				// A client that is only slow loses the race with recovery, and tries again.
				_, after, _, err = runWithFault(t, operation, mask, 5*time.Second)
				require.NoError(t, err)
				require.Equal(t, committed, after, "delayed messages %b", mask)
			}
		})
	}
}

func TestCancelledOperationIsStillResolved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTree(t)
		client := tr.NewClient(0, 0)
		client.Intercept = func(volume.ShardID, *metapb.NamespaceOperation) time.Duration { return 100 * time.Millisecond }
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, crossShardOperations["link"](ctx, tr, client), context.DeadlineExceeded)
		time.Sleep(200 * time.Millisecond)
		require.Zero(t, tr.GetQueueLength(metapb.Queue_QUEUE_INTENTS))
		require.Contains(t, tr.listPaths(), "/b/link")
	})
}

func TestWaitForResolutionsShowsNewLinkCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTree(t)
		client := tr.NewClient(0, 70*time.Millisecond)
		require.NoError(t, getError(client.Coordinator.Rename(t.Context(), newName(tr.a, "child"), newName(tr.b, "child"), 0)))
		require.True(t, client.Coordinator.HasUnresolved(tr.a))
		for directory, expected := range map[volume.InodeID]uint32{tr.a: 2, tr.b: 4} {
			require.NoError(t, client.Coordinator.WaitForResolutions(t.Context(), directory))
			attributes, err := client.GetAttributes(t.Context(), directory)
			require.NoError(t, err)
			require.Equal(t, expected, attributes.LinkCount)
			require.False(t, client.Coordinator.HasUnresolved(directory))
		}
	})
}

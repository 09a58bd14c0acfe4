package workload

import (
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// The relocated workload is the overwrite workload inside a tree that moves
// among four parents. Each move can change the owner of every file in the tree,
// and the lease that covers it, without changing the file.
var relocatedDefinition = definition{
	directories: slices.Concat(treeParents, []string{"a/tree/busy", "a/tree/quiet", "a/tree/idle", "a/tree/" + remoteDirectory}),
	prepare:     func(root string) error { return createLink(path.Join(root, "a/tree")) },
	files:       listRelocatedFiles(),
	newSteps: listSteps(relocateTree, runInTree(overwriteFile), runInTree(func(c *client) {
		for _, index := range c.random.Perm(len(overwriteKeys)) {
			c.sleepUpTo(registerReadDelay / 4)
			readOverwrittenFile(c, overwriteKeys[index])
		}
	})),
	audit: runInTree(overwriteDefinition.audit),
}

var treeParents = []string{"a", "b", "c", remoteDirectory}

func listRelocatedFiles() map[string]int64 {
	files := make(map[string]int64)
	for key, size := range overwriteFiles {
		files[path.Join("a/tree", key)] = size
	}
	return files
}

func relocateTree(c *client) {
	if c.sleepUpTo(15 * time.Second); c.ctx.Err() != nil {
		return
	}
	parents := c.random.Perm(len(treeParents))
	source, destination := treeParents[parents[0]], treeParents[parents[1]]
	c.call(history.Operation{Kind: history.Stage, Key: "tree", Method: source + " to " + destination}, func(result *history.Result) error {
		return expectErrno(result, c.renamePath(c.getPath(source, "tree"), c.getPath(destination, "tree"), 0), unix.ENOENT)
	})
}

// runInTree returns a step that runs step relative to a descriptor of the tree, like a process whose working directory it is.
func runInTree(step func(*client)) func(*client) {
	return func(c *client) {
		for _, parent := range treeParents {
			var tree *os.File
			if c.call(history.Operation{Kind: history.Browse, Key: parent}, func(result *history.Result) (err error) {
				tree, err = os.OpenFile(c.getPath(parent, "tree"), unix.O_PATH, 0)
				return expectErrno(result, err, unix.ENOENT)
			}).IsSuccessful() {
				inside := *c
				inside.directory = GetDescriptorPath(tree)
				step(&inside)
				_ = tree.Close() // Nothing is written through an O_PATH descriptor.
				return
			}
		}
	}
}

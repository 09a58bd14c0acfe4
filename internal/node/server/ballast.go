package server

import (
	"cmp"
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/storage/disk"
)

// Another program can take the reserve, and opening a store needs space. So a node whose file system
// is short of space allocates a ballast file, and deletes it at a start that would otherwise lack space.
const (
	ballastFileName = "ballast"
	// ballastSize, in bytes, holds a new write-ahead log of each store, and the flush of the previous one.
	ballastSize          = 64 << 20
	ballastCheckInterval = time.Second
)

// releaseBallastIfNeeded precedes the opening of every store.
func (node *Node) releaseBallastIfNeeded() error {
	if !disk.MeasureSpace(node.FS, node.Config.DataDirectory).IsFullFor(disk.PurposeReplacement) {
		return nil
	}
	node.Logger.Warn("the file system has almost no free space; deleting the ballast file, if there is one", "path", node.DataPath(ballastFileName))
	return cmp.Or(node.FS.RemoveAll(node.DataPath(ballastFileName)), disk.SyncDirectory(node.FS, node.Config.DataDirectory))
}

// runBallastAllocation returns once the ballast is allocated. It never makes the disk full.
func (node *Node) runBallastAllocation(ctx context.Context) error {
	for wait.Sleep(ctx, ballastCheckInterval) == nil {
		if space := node.measureSpace(); space.IsShort() && space.GetFreeBytes(disk.PurposeGrowth) > ballastSize {
			if err := node.allocateBallast(); err != nil {
				node.Logger.Warn("cannot allocate the ballast file", "path", node.DataPath(ballastFileName), "error", err)
			}
			break
		}
	}
	return nil
}

// allocateBallast keeps the blocks of an existing file. The file's length stays 0, so that a copy of the data directory omits them.
func (node *Node) allocateBallast() error {
	file, err := node.FS.OpenReadWrite(node.DataPath(ballastFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return cmp.Or(file.Preallocate(0, ballastSize), file.Close())
}

package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/storage/disk"
)

// A copy of a data directory is detected locally. See journal/declared-restores.md.
const (
	// copyCheckFileName holds its own inode number and birth time, which no copy of the file has. Each run
	// replaces it, so that a tool that restores only changed files also restores this one.
	copyCheckFileName = "copy-check"
	// markedCopyText never equals a result of formatInode.
	markedCopyText      = "marked as a copy"
	temporarySuffix     = ".tmp"
	copyCheckRetryDelay = 10 * time.Second
)

func (node *Node) hasStores() (bool, error) {
	names, err := node.FS.List(node.Config.DataDirectory)
	return slices.Contains(names, metadataDirectoryName) || slices.Contains(names, chunkDirectoryName), err
}

// isDirectoryCopied is false for a directory that has never stored copyCheckFileName.
func (node *Node) isDirectoryCopied() (bool, error) {
	stored, inode, err := node.readCopyCheck()
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return stored != inode, err
}

// renewCopyCheck waits until the disk is validated, so that a copy remains one across restarts until then.
func (node *Node) renewCopyCheck(ctx context.Context) error {
	for wait.Sleep(ctx, initializationPollPeriod) == nil {
		if !node.raftHost.GetStatus().IsDiskValidated {
			continue
		}
		err := node.writeCopyCheck(formatInode)
		if err == nil {
			break
		}
		// A node with a full disk must keep running, so that space can be freed.
		node.Logger.Warn("cannot renew the file that detects a copy of the data directory; retrying", "error", err)
		_ = wait.Sleep(ctx, copyCheckRetryDelay) // The loop ends with ctx.
	}
	return nil
}

// formatInode returns "" for a file in memory.
func formatInode(file vfs.File) string {
	var status unix.Statx_t
	if file.Fd() == vfs.InvalidFd || unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status) != nil {
		return ""
	}
	return fmt.Sprintf("inode %d, created at %d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec)
}

// readCopyCheck returns the line in copyCheckFileName, and the file's formatInode.
func (node *Node) readCopyCheck() (line, inode string, err error) {
	file, err := node.FS.Open(node.DataPath(copyCheckFileName))
	if err != nil {
		return "", "", err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxIdentitySize))
	return strings.TrimSpace(string(content)), formatInode(file), err
}

// writeCopyCheck atomically and durably replaces copyCheckFileName.
func (node *Node) writeCopyCheck(getLine func(vfs.File) string) error {
	path := node.DataPath(copyCheckFileName)
	file, err := node.FS.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, getLine(file))
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return cmp.Or(node.FS.Rename(path+temporarySuffix, path), disk.SyncDirectory(node.FS, node.Config.DataDirectory))
}

// MarkCopy makes a stopped node treat its data directory as a copy. A block-level snapshot cannot be detected otherwise.
func MarkCopy(fileSystem vfs.FS, settings *config.Node) error {
	node := &Node{Options: Options{Config: settings, FS: fileSystem}}
	if hasStores, err := node.hasStores(); !hasStores {
		return fmt.Errorf("data directory %s: %w", settings.DataDirectory, cmp.Or(err, errors.New("has no data")))
	}
	failures := []error{node.openDataDirectory()}
	if failures[0] == nil {
		if err := node.writeCopyCheck(func(vfs.File) string { return markedCopyText }); err != nil {
			failures[0] = fmt.Errorf("data directory %s: %w", settings.DataDirectory, err)
		}
	}
	for _, hook := range node.stopHooks {
		failures = append(failures, hook())
	}
	return errors.Join(failures...)
}

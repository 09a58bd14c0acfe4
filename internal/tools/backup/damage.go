package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/tools/backup/repository"
	"github.com/kivane/kivo/internal/tools/snapshotdiff"
)

// ErrIncomplete is matched by the error of a Create that has added its backup without the paths that are damaged in the volume.
var ErrIncomplete = errors.New("the backup is incomplete")

func isLinked(inode *client.SnapshotInode) bool { return inode != nil && inode.LinkCount > 0 }

// findEntryDamage returns "" if entry of directory may lead to inode in a backup. It accepts a subdirectory only
// under its first name in its own parent, so the directories of a backup form a tree, whatever the volume has.
func findEntryDamage(directory client.Inode, entry changedEntry, inode *client.SnapshotInode) string {
	switch {
	case !isLinked(inode):
		return fmt.Sprintf("inode %d does not exist", entry.Inode)
	case !inode.IsDirectory():
		return ""
	case entry.Type != syscall.S_IFDIR:
		return fmt.Sprintf("the entry of directory %d has type %#o", entry.Inode, entry.Type)
	case entry.Inode == client.RootInode || inode.Parent != directory:
		return fmt.Sprintf("the parent of directory %d is %d, and not %d", entry.Inode, inode.Parent, directory)
	case entry.isRepeated:
		return fmt.Sprintf("directory %d has another name", entry.Inode)
	}
	return ""
}

// findChunkDamage returns "" unless err is the final answer of the stores. A chunk that is only unreachable is no damage.
func findChunkDamage(err error) string {
	for _, kind := range []error{chunk.ErrNotFound, chunk.ErrCorrupt, chunk.ErrInvalid} {
		if errors.Is(err, kind) {
			return kind.Error()
		}
	}
	return ""
}

func (e *exporter) newDamagedRecord(key []byte, damage string) keyedRecord {
	e.isIncomplete.Store(true)
	record := newEmptyRecord(key)
	record.Damage = damage
	return record
}

// volumeDamageError is the damage of a record or a piece. Like that of a repository, it fails one path, and in every attempt.
type volumeDamageError string

func (damage volumeDamageError) Error() string {
	return "was damaged in the volume, and is not in the backup: " + string(damage)
}

func (volumeDamageError) Unwrap() error { return repository.ErrDamaged }

// reportOmissions calls OnDamage for each path that the new backup with name lacks, and returns ErrIncomplete if there is any.
func (c *creation) reportOmissions(ctx context.Context, name string) error {
	c.sendNotice("the volume is damaged: listing the paths that backup %s lacks", name)
	reader, err := Open(ctx, c.repository, name)
	v := newVerifier(reader, &Progress{}, c.OnDamage)
	if v.skipsData = true; err == nil {
		err = v.verifyBackup(ctx)
	}
	if err != nil {
		return fmt.Errorf("%w, and 'kivo backup verify' lists its damaged paths: %w", ErrIncomplete, err)
	}
	if v.damagedCount == 0 {
		return nil // No path leads to the damaged rows.
	}
	return fmt.Errorf("%w: %s lacks %d paths that are damaged in the volume, and has all others; "+
		"run 'kivo fsck --repair', and delete or restore the files whose chunks are missing", ErrIncomplete, name, v.damagedCount)
}

// findPath returns a path of inode. That of the root is empty. It starts with the number of an inode if no parent leads to that.
func findPath(ctx context.Context, snapshot *client.Snapshot, inode client.Inode) (suffix string, _ error) {
	for isVisited := map[client.Inode]bool{}; inode != client.RootInode; {
		described, err := snapshot.DescribeInodes(ctx, []client.Inode{inode})
		var entries []client.DirectoryEntry
		if err == nil && described[0] != nil && described[0].Parent != 0 && !isVisited[inode] {
			entries, err = snapshotdiff.ListEntries(ctx, snapshot, described[0].Parent)
		}
		index := slices.IndexFunc(entries, func(entry client.DirectoryEntry) bool { return entry.Inode == inode })
		if err != nil || index < 0 {
			return fmt.Sprintf("<inode %d>%s", inode, suffix), err
		}
		isVisited[inode] = true
		inode, suffix = described[0].Parent, "/"+entries[index].Name+suffix
	}
	return suffix, nil
}

package transfer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
)

const (
	// temporaryPrefix starts the name of a copy in progress. A hash of its final name and random text follow.
	temporaryPrefix = ".kivo-partial-"
	// cleanupTimeout bounds the removal of a temporary file after the run has been interrupted.
	cleanupTimeout = 15 * time.Second
)

func getTemporaryStem(name string) string {
	return fmt.Sprintf("%s%08x-", temporaryPrefix, crc32.ChecksumIEEE([]byte(name)))
}

// findLeftovers returns the entries that a killed run was writing for one of names. If that run is alive instead, it copies its file again.
func findLeftovers(entries []client.DirectoryEntry, names []string) []client.DirectoryEntry {
	leftovers := slices.DeleteFunc(slices.Clone(entries), func(candidate client.DirectoryEntry) bool {
		return !strings.HasPrefix(candidate.Name, temporaryPrefix) || candidate.Type == syscall.S_IFDIR
	})
	if len(leftovers) == 0 {
		return nil
	}
	isStem := make(map[string]bool, len(names))
	for _, name := range names {
		isStem[getTemporaryStem(name)] = true
	}
	return slices.DeleteFunc(leftovers, func(candidate client.DirectoryEntry) bool {
		return !isStem[candidate.Name[:strings.LastIndexByte(candidate.Name, '-')+1]]
	})
}

// publishInode calls create to make the complete copy of a non-directory under a temporary name, and then renames it.
// If isDirect, it tries the final name first.
func (t *transfer) publishInode(ctx context.Context, current item, isDirect bool, create func(name string) error) error {
	parent := current.parent
	if current.existing != nil {
		if err := t.checkNotInput(current.existing.id); err != nil {
			return err
		}
	}
	if parent.isChanged.Store(true); t.IsDryRun {
		return t.freeName(ctx, current)
	}
	if isDirect {
		if err := create(current.name); !errors.Is(err, syscall.EEXIST) {
			return err
		}
	}
	temporaryName := getTemporaryStem(current.name) + rand.Text()
	err := create(temporaryName)
	if err == nil {
		err = t.freeName(ctx, current)
	}
	if err == nil {
		err = parent.rename(ctx, temporaryName, current.name, t.getRenameFlags())
	}
	if err == nil && current.existing != nil {
		t.recordRelease()
	}
	// If another run has given the name to the same inode, the rename has removed nothing.
	if err != nil || current.links != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		// If this fails too, the next run removes the file.
		_ = parent.removeTemporaryFile(ctx, temporaryName)
	}
	return err
}

// freeName removes what has the name of current, if one of the two is a directory, so that a rename cannot replace it.
func (t *transfer) freeName(ctx context.Context, current item) error {
	parent, existing := current.parent, current.existing
	parent.isChanged.Store(true)
	switch {
	case existing == nil || existing.IsDirectory() == current.source.IsDirectory():
		return nil
	case t.command == commandCopy:
		return fmt.Errorf("cannot replace %s: only one of the two is a directory", existing.getPath())
	case existing.IsDirectory() && !t.DeletesExtras:
		if err := checkEmpty(ctx, existing, "--delete"); err != nil {
			return err
		}
		if t.IsDryRun {
			return nil
		}
		return parent.removeDirectory(ctx, current.name)
	case !existing.IsDirectory() && t.IsDryRun:
		return nil
	case !existing.IsDirectory():
		return parent.unlinkFiles(ctx, []client.DirectoryEntry{existing.getDirectoryEntry()})[0]
	case !t.removeEntries(ctx, parent, []client.DirectoryEntry{existing.getDirectoryEntry()}):
		return fmt.Errorf("%s was not removed", existing.getPath())
	}
	return nil
}

// checkEmpty names flag in its error as the way to replace a directory with entries.
func checkEmpty(ctx context.Context, existing *entry, flag string) error {
	opened, err := existing.openDirectory(ctx)
	if err != nil {
		return err
	}
	defer opened.close()
	children, err := opened.listEntries(ctx, "")
	if len(children) > 0 {
		return fmt.Errorf("%s is a directory with entries, which only %s replaces", existing.getPath(), flag)
	}
	return err
}

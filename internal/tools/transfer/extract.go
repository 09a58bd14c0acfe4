package transfer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/tools/archivetree"
)

// Archive is the source of Extract.
type Archive struct {
	archivetree.Options
	// Name starts the paths of entries in errors.
	Name  string
	Input io.Reader
	// Umask has the permission bits that no entry gets.
	Umask uint32
	// IsReplacing lets the tree replace a directory that has entries.
	IsReplacing bool
}

// Extract makes the directory destination hold the entries of archive, and nothing else. It fills a directory beside destination,
// and publishes that by one rename, or not at all if any path fails. The process's user owns the copies.
func Extract(ctx context.Context, archive Archive, destination string, options Options, progress *Progress) error {
	parentPath, name := splitPath(destination)
	if name == selfName {
		return fmt.Errorf("%q: the destination is replaced by a rename, so its path must end in its name", destination)
	}
	stagingName := getTemporaryStem(name) + rand.Text()
	if onChange := options.OnChange; onChange != nil {
		options.OnChange = func(action Action, path string) { onChange(action, strings.Replace(path, stagingName, name, 1)) }
	}
	// Once the rename has begun, its outcome is the result, whether or not ctx ends.
	var isPublishing bool
	var publicationErr error
	err := runCommand(ctx, commandExtract, options, progress, func(ctx context.Context, t *transfer) error {
		parent, err := t.openPath(ctx, parentPath, true)
		if err != nil {
			return err
		}
		owner, err := checkExtractionTarget(ctx, archive, parent, name)
		if err != nil {
			return err
		}
		replaced, err := describeEntry(ctx, parent, name)
		if err == nil {
			err = t.checkInputPaths(ctx, parent, replaced)
		}
		if err != nil {
			return err
		}
		if replaced != nil {
			if t.checkReplaceable(ctx, parent, replaced.getDirectoryEntry()); t.progress.Failed.Load() > 0 {
				return fmt.Errorf("a part of %q cannot be removed, so it is unchanged", destination)
			}
		}
		t.removeAbandonedStagings(ctx, parent, name)
		tree, err := archivetree.Read(ctx, archive.Input, archive.Options)
		if err != nil {
			return fmt.Errorf("%s: %w", archive.Name, err)
		}
		defer tree.Close()
		root, staging := describeArchiveRoot(archive.Name, tree, owner, replaced), &target{directory: parent}
		t.progress.Scanned.Add(1)
		t.copyItems(ctx, staging, []item{{source: root, parent: staging, name: stagingName, isOperand: true}})
		staging.waitForAll()
		cleanupCtx, cancel := newCleanupContext(ctx)
		defer cancel()
		if count := t.progress.Failed.Load(); count > 0 || ctx.Err() != nil {
			t.removeStaging(cleanupCtx, staging, stagingName)
			return fmt.Errorf("%d paths failed, so %q is unchanged", count, destination)
		}
		isPublishing, publicationErr = true, t.finishExtraction(cleanupCtx, staging, stagingName, name, archive.IsReplacing)
		return publicationErr
	})
	if isPublishing {
		return publicationErr
	}
	return err
}

// describeArchiveRoot keeps what tar and unzip keep of the directory replaced, which may be nil.
func describeArchiveRoot(archiveName string, tree *archivetree.Tree, owner archiveOwner, replaced *entry) *entry {
	if replaced != nil && replaced.Mode&syscall.S_ISGID != 0 {
		owner.gid, owner.directoryBits = replaced.GID, syscall.S_ISGID
	}
	root := (&archiveDirectory{path: displayPath(archiveName + ":"), inode: tree.Root, owner: owner}).newEntry(selfName)
	if replaced != nil && !tree.IsRootListed {
		root.Mode = replaced.Mode
	}
	if replaced != nil && owner.uid == 0 {
		root.UID, root.GID = replaced.UID, replaced.GID
	}
	return root
}

// newCleanupContext returns a context that ends cleanupTimeout after ctx.
func newCleanupContext(ctx context.Context) (context.Context, context.CancelFunc) {
	cleanupCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		_ = wait.Sleep(cleanupCtx, cleanupTimeout) // It fails only after cancel.
		cancel()
	})
	return cleanupCtx, func() {
		stop()
		cancel()
	}
}

// finishExtraction publishes the complete tree at stagingName, and removes what is there afterwards.
func (t *transfer) finishExtraction(ctx context.Context, parent *target, stagingName, name string, isReplacing bool) error {
	err := publishTree(ctx, parent.directory, stagingName, name, isReplacing)
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EINTR) {
		return fmt.Errorf("%w; the rename may have taken effect, and %q may be left", err, parent.getPath(stagingName))
	}
	if isRemoved := t.removeStaging(ctx, parent, stagingName); err == nil && !isRemoved {
		return fmt.Errorf("%q is complete, but a part of its old tree is left in %q", parent.getPath(name), parent.getPath(stagingName))
	}
	return err
}

// checkExtractionTarget refuses a destination that the final rename would not replace, before the archive is read.
func checkExtractionTarget(ctx context.Context, archive Archive, parent directory, name string) (archiveOwner, error) {
	owner := archiveOwner{uid: uint32(os.Geteuid()), gid: uint32(os.Getegid()), umask: archive.Umask}
	if !isInVolume(parent) {
		return owner, fmt.Errorf("%q is %w", parent.getPath(selfName), errNoVolume)
	}
	self, err := describeEntry(ctx, parent, selfName)
	if err != nil {
		return owner, err
	}
	if self != nil && self.Mode&syscall.S_ISGID != 0 {
		owner.gid, owner.directoryBits = self.GID, syscall.S_ISGID
	}
	switch existing, err := describeEntry(ctx, parent, name); {
	case err != nil || existing == nil:
		return owner, err
	case !existing.IsDirectory():
		return owner, fmt.Errorf("%q: %w", existing.getPath(), syscall.ENOTDIR)
	case !archive.IsReplacing:
		return owner, checkEmpty(ctx, existing, "--replace")
	}
	return owner, nil
}

// checkReplaceable reports a failure for each directory at or below child that the exchange would move away, and that could not be removed then.
func (t *transfer) checkReplaceable(ctx context.Context, parent directory, child client.DirectoryEntry) {
	opened, err := parent.openDirectory(ctx, child)
	var children []client.DirectoryEntry
	if err == nil {
		defer opened.close()
		if err = t.checkTreeRemovable(ctx, opened); err == nil {
			children, err = opened.listEntries(ctx, "")
		}
	}
	// An empty directory need not be readable.
	if !isAbsent(err) && !errors.Is(err, syscall.EACCES) {
		t.reportFailure(ctx, parent.getPath(child.Name), err)
	}
	var group sync.WaitGroup
	defer group.Wait()
	for _, subdirectory := range children {
		if subdirectory.Type == syscall.S_IFDIR {
			t.spawn(&group, func() { t.checkReplaceable(ctx, opened, subdirectory) })
		}
	}
}

// publishTree gives the directory stagingName the name. If isReplacing, a former tree of that name gets stagingName.
func publishTree(ctx context.Context, parent directory, stagingName, name string, isReplacing bool) error {
	err := parent.rename(ctx, stagingName, name, 0)
	if isReplacing && (errors.Is(err, syscall.ENOTEMPTY) || errors.Is(err, syscall.EEXIST)) {
		return parent.exchange(ctx, stagingName, name)
	}
	return err
}

// abandonedStagingAge is the time without a change after which a staging directory counts as that of a killed run.
var abandonedStagingAge = time.Hour

// removeAbandonedStagings removes what killed extractions to name have left. Its failures are not those of the run.
// It renames each tree first, so that a run that is only paused fails instead of publishing a part.
func (t *transfer) removeAbandonedStagings(ctx context.Context, parent directory, name string) {
	entries, _ := parent.listEntries(ctx, getTemporaryStem(name))
	for _, child := range entries {
		found, _ := describeEntry(ctx, parent, child.Name)
		claimedName := getTemporaryStem(name) + rand.Text()
		if found == nil || !found.IsDirectory() || time.Since(found.ChangeTime) < abandonedStagingAge || parent.rename(ctx, child.Name, claimedName, 0) != nil {
			continue
		}
		options := Options{User: t.User, Parallelism: t.Parallelism, InputPaths: t.InputPaths}
		_ = runCommand(ctx, commandExtract, options, &Progress{}, func(ctx context.Context, cleanup *transfer) error {
			cleanup.inputs = t.inputs
			cleanup.removeStaging(ctx, &target{directory: parent}, claimedName)
			return nil
		})
		t.recordRelease()
	}
}

// removeStaging removes the tree at stagingName, if there is one.
func (t *transfer) removeStaging(ctx context.Context, parent *target, stagingName string) (isRemoved bool) {
	found, err := describeEntry(ctx, parent.directory, stagingName)
	if t.reportFailure(ctx, parent.getPath(stagingName), err); found == nil {
		return err == nil
	}
	return t.removeEntries(ctx, parent, []client.DirectoryEntry{found.getDirectoryEntry()})
}

package transfer

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/kivane/kivo/client"
)

var (
	errSymlinkSwitched   = errors.New("extra entries were not deleted, because a symbolic link in the source's path has changed during the run")
	errIncompleteListing = fmt.Errorf("%w: a symbolic link in its path now leads to entries that were not copied", errUnstable)
)

// checkSourcePosition returns errUnstable unless the source directory of current is still where the run found it.
// A directory that has left the tree may have been emptied since, so its listing is no state of the source.
// isSwitched is set if only the operand's canonical path leads to it, because a symbolic link has changed.
func (t *transfer) checkSourcePosition(ctx context.Context, current *item) (isSwitched bool, err error) {
	for ; current != nil && t.command != commandRestore && t.command != commandExtract; current = current.parent.copied {
		var id fileID
		if source := current.source; current.isOperand {
			id, err = t.resolveDirectoryID(ctx, source.getPath())
			if canonicalPath := t.canonicalPaths[source.getPath()]; id != source.id && canonicalPath != "" {
				isSwitched = true
				id, err = t.resolveDirectoryID(ctx, canonicalPath)
			}
		} else {
			id, err = source.parent.getChildID(ctx, source.name)
		}
		if err != nil {
			return false, describeSourceError(err)
		}
		if id != current.source.id {
			return false, errUnstable
		}
	}
	return isSwitched, nil
}

// checkListingComplete fails unless the sorted names, which were listed in a symbolic link's former target, include all
// that the path of current has now. That target may be undergoing removal, and so lack a name that the path had at all times.
func (t *transfer) checkListingComplete(ctx context.Context, current *item, names []string) error {
	root := current
	for !root.isOperand {
		root = root.parent.copied
	}
	rootID, err := t.resolveDirectoryID(ctx, root.source.getPath())
	if err != nil {
		return describeSourceError(err)
	}
	var children []client.DirectoryEntry
	opened, err := t.reopenPath(ctx, current.source.getPath())
	if err == nil {
		defer opened.close()
		children, err = opened.listEntries(ctx, "")
	}
	if err != nil && !isAbsent(err) && !errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	for _, child := range children {
		if _, isListed := slices.BinarySearch(names, child.Name); !isListed {
			return errIncompleteListing
		}
	}
	// After a further switch, children may be incomplete too.
	laterID, err := t.resolveDirectoryID(ctx, root.source.getPath())
	if err == nil && laterID != rootID {
		return errUnstable
	}
	return describeSourceError(err)
}

// recordCanonicalPaths fills t.canonicalPaths. A source without an entry there is checked by its operand's path alone.
func (t *transfer) recordCanonicalPaths(ctx context.Context, sources []operand) {
	t.canonicalPaths = map[string]string{}
	for _, source := range sources {
		if !source.entry.IsDirectory() || t.command == commandRestore {
			continue
		}
		if canonicalPath, err := t.resolveCanonicalPath(ctx, source.entry.getPath()); err == nil {
			t.canonicalPaths[source.entry.getPath()] = canonicalPath
		}
	}
}

// resolveCanonicalPath is [filepath.EvalSymlinks], also for a path with VolumePrefix.
func (t *transfer) resolveCanonicalPath(ctx context.Context, path string) (string, error) {
	remaining, isVolumePath := strings.CutPrefix(path, VolumePrefix)
	if !isVolumePath {
		return filepath.EvalSymlinks(path)
	}
	connection, err := t.Connect(ctx, nil)
	if err != nil {
		return "", err
	}
	resolved := "/"
	for symlinkCount := 0; remaining != ""; {
		name, rest, _ := strings.Cut(remaining, "/")
		switch target, err := connection.Readlink(ctx, filepath.Join(resolved, name)); {
		case errors.Is(err, syscall.EINVAL):
			resolved, remaining = filepath.Join(resolved, name), rest
		case err != nil:
			return "", err
		case symlinkCount == maxSymlinkCount:
			return "", syscall.ELOOP
		default:
			symlinkCount++
			if remaining = target + "/" + rest; filepath.IsAbs(target) {
				resolved = "/"
			}
		}
	}
	return VolumePrefix + resolved, nil
}

// reopenPath opens the directory that path leads to now, for reading. The caller closes it.
func (t *transfer) reopenPath(ctx context.Context, path string) (directory, error) {
	if strings.HasPrefix(path, VolumePrefix) {
		return t.openVolumePath(ctx, path)
	}
	return openLocalDirectory(nil, path, 0)
}

// resolveDirectoryID returns the directory that path leads to now.
func (t *transfer) resolveDirectoryID(ctx context.Context, path string) (fileID, error) {
	opened, err := t.reopenPath(ctx, path)
	if err != nil {
		return fileID{}, err
	}
	defer opened.close()
	return opened.getID(), nil
}

package transfer

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"syscall"
)

var errSymlinkSwitched = errors.New("extra entries were not deleted, because a symbolic link in the source's path has changed during the run")

// checkSourcePosition returns errUnstable unless the source directory of current is still where the run found it.
// A directory that has left the tree may have been emptied since, so its listing is no state of the source.
// isSwitched is set if only the operand's canonical path leads to it, because a symbolic link has changed.
func (t *transfer) checkSourcePosition(ctx context.Context, current *item) (isSwitched bool, err error) {
	for ; current != nil; current = current.parent.copied {
		var id fileID
		if source := current.source; source.name == selfName {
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

// recordCanonicalPaths fills t.canonicalPaths. A source without an entry there is checked by its operand's path alone.
func (t *transfer) recordCanonicalPaths(ctx context.Context, sources []operand) {
	t.canonicalPaths = map[string]string{}
	for _, source := range sources {
		if source.entry.name != selfName {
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

// resolveDirectoryID returns the directory that path leads to now.
func (t *transfer) resolveDirectoryID(ctx context.Context, path string) (fileID, error) {
	if strings.HasPrefix(path, VolumePrefix) {
		opened, err := t.openVolumePath(ctx, path)
		if err != nil {
			return fileID{}, err
		}
		return opened.getID(), nil
	}
	opened, err := openLocalDirectory(nil, path, 0)
	if err != nil {
		return fileID{}, err
	}
	defer opened.close()
	return opened.id, nil
}

package transfer

import (
	"context"
	"strings"
)

// checkSourcePosition returns errUnstable unless the operand's path still leads to the source directory of current.
// A directory that has left the tree may have been emptied since, so its listing is no state of the source.
func (t *transfer) checkSourcePosition(ctx context.Context, current *item) (err error) {
	for ; current != nil; current = current.parent.copied {
		var id fileID
		if source := current.source; source.name == selfName {
			id, err = t.resolveDirectoryID(ctx, source.getPath())
		} else {
			id, err = source.parent.getChildID(ctx, source.name)
		}
		if err != nil {
			return describeSourceError(err)
		}
		if id != current.source.id {
			return errUnstable
		}
	}
	return nil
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

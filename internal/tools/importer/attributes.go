package importer

import (
	"bytes"
	"context"
	"fmt"
	"maps"

	"github.com/kivane/kivo/client"
)

func (source *sourceEntry) describeNewInode() client.NewInode {
	return client.NewInode{Mode: source.stat.Mode, UID: source.stat.Uid, GID: source.stat.Gid, Device: source.stat.Rdev}
}

// checkACL fails for an inode whose copy has the mode only, and so may grant other access.
func (source *sourceEntry) checkACL() error {
	if source.aclName != "" {
		return fmt.Errorf("it was copied without %s, because the volume has no access control lists", source.aclName)
	}
	return nil
}

// hasAttributes ignores the access time, which reading the source changes.
func (source *sourceEntry) hasAttributes(current *client.Description) bool {
	return current.Mode == source.stat.Mode && current.UID == source.stat.Uid && current.GID == source.stat.Gid &&
		current.ModifyTime.Equal(source.getModifyTime()) && maps.EqualFunc(current.Xattrs, source.xattrs, bytes.Equal)
}

// copyAttributes gives the inode of current the attributes of source. It sets the time last.
func (i *importer) copyAttributes(ctx context.Context, source *sourceEntry, current *client.Description) error {
	for name := range current.Xattrs {
		if _, isInSource := source.xattrs[name]; !isInSource {
			if err := i.inodes.RemoveXattr(ctx, current.Inode, name); err != nil {
				return fmt.Errorf("removing extended attribute %q: %w", name, err)
			}
		}
	}
	for name, value := range source.xattrs {
		if currentValue, isPresent := current.Xattrs[name]; !isPresent || !bytes.Equal(currentValue, value) {
			if err := i.inodes.SetXattr(ctx, current.Inode, name, value, 0); err != nil {
				return fmt.Errorf("setting extended attribute %q: %w", name, err)
			}
		}
	}
	_, err := i.inodes.SetAttributes(ctx, current.Inode, client.AttributeChange{
		Mode: new(source.stat.Mode & permissionBits), UID: &source.stat.Uid, GID: &source.stat.Gid,
		AccessTime: new(source.getAccessTime()), ModifyTime: new(source.getModifyTime()),
	})
	return err
}

// updateAttributes copies the attributes of an inode that needs nothing else, if they differ.
func (i *importer) updateAttributes(ctx context.Context, source *sourceEntry, current *client.Description) error {
	if source.hasAttributes(current) {
		i.progress.Unchanged.Add(1)
		return nil
	}
	err := i.copyAttributes(ctx, source, current)
	if err == nil {
		i.progress.Updated.Add(1)
	}
	return err
}

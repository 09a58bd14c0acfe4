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
func (source *sourceEntry) hasAttributes(attributes client.Attributes) bool {
	return attributes.Mode == source.stat.Mode && attributes.UID == source.stat.Uid && attributes.GID == source.stat.Gid &&
		attributes.ModifyTime.Equal(source.getModifyTime())
}

func (i *importer) readXattrs(ctx context.Context, inode client.Inode) (map[string][]byte, error) {
	names, err := i.inodes.ListXattrs(ctx, inode)
	if len(names) == 0 {
		return nil, err
	}
	xattrs := make(map[string][]byte, len(names))
	for _, name := range names {
		if xattrs[name], err = i.inodes.GetXattr(ctx, inode, name); err != nil {
			return nil, err
		}
	}
	return xattrs, nil
}

// copyAttributes gives the inode of current the attributes of source, and reports whether
// they differed. It sets the time last. isForced sets them even if they seem to match.
func (i *importer) copyAttributes(ctx context.Context, source *sourceEntry, current client.Attributes, isForced bool) (isChanged bool, err error) {
	xattrs, err := i.readXattrs(ctx, current.Inode)
	if err != nil {
		return false, err
	}
	for name := range xattrs {
		if _, isInSource := source.xattrs[name]; !isInSource {
			if err := i.inodes.RemoveXattr(ctx, current.Inode, name); err != nil {
				return false, fmt.Errorf("removing extended attribute %q: %w", name, err)
			}
		}
	}
	for name, value := range source.xattrs {
		if currentValue, isPresent := xattrs[name]; !isPresent || !bytes.Equal(currentValue, value) {
			if err := i.inodes.SetXattr(ctx, current.Inode, name, value, 0); err != nil {
				return false, fmt.Errorf("setting extended attribute %q: %w", name, err)
			}
		}
	}
	if isForced || !source.hasAttributes(current) {
		_, err = i.inodes.SetAttributes(ctx, current.Inode, client.AttributeChange{
			Mode: new(source.stat.Mode & permissionBits), UID: &source.stat.Uid, GID: &source.stat.Gid,
			AccessTime: new(source.getAccessTime()), ModifyTime: new(source.getModifyTime()),
		})
	}
	return !source.hasAttributes(current) || !maps.EqualFunc(xattrs, source.xattrs, bytes.Equal), err
}

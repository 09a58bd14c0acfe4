package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"syscall"

	"github.com/kivane/kivo/client"
)

var errMismatch = errors.New("the copy differs from the source, and was removed")

// verify reads a copy back. One that differs is removed, because the next pass would trust its size and time.
func (i *importer) verify(ctx context.Context, current item, inode client.Inode) error {
	if i.SkipsVerification {
		return nil
	}
	attributes, err := i.inodes.GetAttributes(ctx, inode)
	if err != nil {
		return err
	}
	xattrs, err := i.readXattrs(ctx, inode)
	if err != nil {
		return err
	}
	isSame, err := i.hasSameContent(ctx, current.sourceEntry, attributes)
	if err != nil {
		return err
	}
	if isSame && current.hasAttributes(attributes) && maps.EqualFunc(xattrs, current.xattrs, bytes.Equal) {
		i.progress.Verified.Add(1)
		return nil
	}
	return cmp.Or(i.inodes.Unlink(ctx, current.directory, current.name), current.checkUnchanged(), errMismatch)
}

// hasSameContent compares the data, link target or device number of two inodes of one type.
func (i *importer) hasSameContent(ctx context.Context, source *sourceEntry, attributes client.Attributes) (bool, error) {
	switch source.getType() {
	case syscall.S_IFLNK:
		target, err := i.inodes.ReadLink(ctx, attributes.Inode)
		return target == source.symlinkTarget, err
	case syscall.S_IFREG:
		if size := uint64(source.stat.Size); attributes.Size != size || size == 0 {
			return attributes.Size == size, nil
		}
		return i.hasSameData(ctx, source, attributes.Inode)
	default:
		return attributes.Device == source.stat.Rdev, nil
	}
}

func (i *importer) hasSameData(ctx context.Context, source *sourceEntry, inode client.Inode) (bool, error) {
	bufferSize := min(blockSize, source.stat.Size)
	if err := i.memory.Acquire(ctx, 2*bufferSize); err != nil {
		return false, err
	}
	defer i.memory.Release(2 * bufferSize)
	file, err := source.open()
	if err != nil {
		return false, err
	}
	defer file.Close()
	handle, _, err := i.inodes.Open(ctx, inode, syscall.O_RDONLY)
	if err != nil {
		return false, err
	}
	defer handle.Release()
	expected, actual := make([]byte, bufferSize), make([]byte, bufferSize)
	for offset := int64(0); offset < source.stat.Size; offset += bufferSize {
		size := min(bufferSize, source.stat.Size-offset)
		if err := readRange(file, expected[:size], offset); err != nil {
			return false, err
		}
		count, err := handle.ReadAt(ctx, actual[:size], offset)
		if err != nil || !bytes.Equal(expected[:size], actual[:count]) {
			return false, err
		}
	}
	return true, nil
}

package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/volume"
)

// maxBatchReadCount bounds the files of one batch that are read back at once.
const maxBatchReadCount = 32

var errMismatch = errors.New("the copy differs from the source, and was removed")

// verifyCopies reads back copies in one directory, and returns an error or nil for each.
func (i *importer) verifyCopies(ctx context.Context, copies []item) []error {
	failures := make([]error, len(copies))
	if i.SkipsVerification || len(copies) == 0 {
		return failures
	}
	names := make([]string, len(copies))
	for position, current := range copies {
		names[position] = current.name
	}
	descriptions, err := i.describeEntries(ctx, copies[0].directory, names)
	if err != nil {
		return slices.Repeat([]error{err}, len(copies))
	}
	var reads errgroup.Group
	reads.SetLimit(maxBatchReadCount)
	for position, current := range copies {
		verify := func() error {
			failures[position] = i.verifyCopy(ctx, current, descriptions[position])
			return nil
		}
		// The description has the data of a smaller file.
		if current.stat.Size > volume.MaxInlineSize {
			reads.Go(verify)
		} else {
			_ = verify()
		}
	}
	_ = reads.Wait() // The errors are in failures.
	return failures
}

// verifyCopy removes a copy that differs, because the next pass would trust its size and time.
func (i *importer) verifyCopy(ctx context.Context, current item, copied *client.Description) error {
	if copied == nil {
		return errors.New("another client removed the copy")
	}
	if current.hasAttributes(copied) {
		isSame, err := i.hasSameContent(ctx, current.sourceEntry, copied)
		if isSame {
			i.progress.Verified.Add(1)
		}
		if isSame || err != nil {
			return err
		}
	}
	return cmp.Or(i.inodes.Unlink(ctx, current.directory, current.name), current.checkUnchanged(), errMismatch)
}

// hasSameContent compares the data, link target or device number of two inodes of one type.
func (i *importer) hasSameContent(ctx context.Context, source *sourceEntry, copied *client.Description) (bool, error) {
	switch source.getType() {
	case syscall.S_IFLNK:
		target, err := i.inodes.ReadLink(ctx, copied.Inode)
		return err == nil && target == source.symlinkTarget, err
	case syscall.S_IFREG:
		if size := uint64(source.stat.Size); copied.Size != size || size == 0 {
			return copied.Size == size, nil
		}
		return i.hasSameData(ctx, source, copied)
	default:
		return copied.Device == source.stat.Rdev, nil
	}
}

func (i *importer) hasSameData(ctx context.Context, source *sourceEntry, copied *client.Description) (bool, error) {
	bufferSize := min(blockSize, source.stat.Size)
	if err := i.verifyMemory.Acquire(ctx, 2*bufferSize); err != nil {
		return false, err
	}
	defer i.verifyMemory.Release(2 * bufferSize)
	file, err := source.open()
	if err != nil {
		return false, err
	}
	defer file.Close()
	expected, actual := make([]byte, bufferSize), make([]byte, bufferSize)
	for offset := int64(0); offset < source.stat.Size; offset += bufferSize {
		size := min(bufferSize, source.stat.Size-offset)
		if err := readRange(file, expected[:size], offset); err != nil {
			return false, err
		}
		count, err := i.inodes.ReadDescribed(ctx, copied, actual[:size], offset)
		if err != nil || !bytes.Equal(expected[:size], actual[:count]) {
			return false, err
		}
	}
	return true, nil
}

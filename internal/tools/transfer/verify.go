package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/volume"
)

// maxBatchReadCount bounds the files of one batch that are read back at once.
const maxBatchReadCount = 32

var (
	errMismatch       = errors.New("the copy differs from the source, and was removed")
	errUnreadableCopy = errors.New("the destination cannot be read")
)

// describeCopyError marks err, which may be nil, as the result of reading the destination.
func describeCopyError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errUnreadableCopy, err)
}

// verifyCopies reads back the copies of an import in one directory, and returns an error or nil for each.
func (t *transfer) verifyCopies(ctx context.Context, copies []item) []error {
	failures := make([]error, len(copies))
	if t.command != commandImport || t.SkipsVerification || t.IsDryRun || len(copies) == 0 {
		return failures
	}
	names := make([]string, len(copies))
	for index, current := range copies {
		names[index] = current.name
	}
	var reads errgroup.Group
	reads.SetLimit(maxBatchReadCount)
	for index, found := range copies[0].parent.describeEntries(ctx, names) {
		verify := func() error {
			if failures[index] = found.err; found.err == nil {
				failures[index] = t.verifyCopy(ctx, copies[index].source, found.entry)
			}
			return nil
		}
		// The description has the data of a smaller file.
		if copies[index].source.Size > volume.MaxInlineSize {
			reads.Go(verify)
		} else {
			_ = verify()
		}
	}
	_ = reads.Wait() // The errors are in failures.
	return failures
}

// verifyCopy removes a copy that differs, because the next pass would trust its size and time.
func (t *transfer) verifyCopy(ctx context.Context, source, copied *entry) error {
	if copied == nil {
		return errors.New("another client removed the copy")
	}
	if t.hasAttributes(copied, source) {
		isSame, err := t.hasSameContent(ctx, source, copied)
		if isSame {
			t.progress.Verified.Add(1)
		}
		if isSame || err != nil {
			return err
		}
	}
	mismatch := errMismatch
	if current, _ := describeEntry(ctx, source.parent, source.name); current == nil || current.id != source.id || !current.ChangeTime.Equal(source.ChangeTime) {
		mismatch = errUnstable
	}
	return cmp.Or(copied.parent.unlinkFiles(ctx, []client.DirectoryEntry{copied.getDirectoryEntry()})[0], mismatch)
}

// hasSameContent compares the data, link target or device number of two inodes of one type.
func (t *transfer) hasSameContent(ctx context.Context, source, copied *entry) (bool, error) {
	switch source.getType() {
	case syscall.S_IFLNK:
		expected, sourceErr := source.parent.readLink(ctx, source)
		actual, err := copied.parent.readLink(ctx, copied)
		err = cmp.Or(describeSourceError(sourceErr), describeCopyError(err))
		return err == nil && actual == expected, err
	case syscall.S_IFREG:
		if copied.Size != source.Size || source.Size == 0 {
			return copied.Size == source.Size, nil
		}
		return t.hasSameData(ctx, source, copied)
	default:
		return copied.Device == source.Device, nil
	}
}

func (t *transfer) hasSameData(ctx context.Context, source, copied *entry) (bool, error) {
	size := int64(source.Size)
	bufferSize := min(blockSize, size)
	if err := t.verifyMemory.Acquire(ctx, 2*bufferSize); err != nil {
		return false, err
	}
	defer t.verifyMemory.Release(2 * bufferSize)
	sourceReader, err := source.parent.openFile(ctx, source)
	if err != nil {
		return false, describeSourceError(err)
	}
	defer sourceReader.close()
	copyReader, err := copied.parent.openFile(ctx, copied)
	if err != nil {
		return false, describeCopyError(err)
	}
	defer copyReader.close()
	expected, actual := make([]byte, bufferSize), make([]byte, bufferSize)
	for offset := int64(0); offset < size; offset += bufferSize {
		// What is a hole in both files is equal.
		if size > blockSize {
			sourceStart, _, sourceErr := findData(ctx, sourceReader, offset, size)
			copyStart, _, copyErr := findData(ctx, copyReader, offset, size)
			if err := cmp.Or(sourceErr, describeCopyError(copyErr)); err != nil {
				return false, err
			}
			offset = min(sourceStart, copyStart)
		}
		count := min(bufferSize, size-offset)
		err := cmp.Or(ctx.Err(), sourceReader.readRange(ctx, expected[:count], offset), describeCopyError(copyReader.readRange(ctx, actual[:count], offset)))
		if err != nil || !bytes.Equal(expected[:count], actual[:count]) {
			return false, err
		}
	}
	return true, nil
}

package transfer

import (
	"context"
	"errors"
	"syscall"

	"golang.org/x/sync/errgroup"
)

const (
	// blockSize is the unit in which large files are copied and compared.
	blockSize = 4 << 20
	// maxAttemptCount bounds the copies of a file that keeps changing.
	maxAttemptCount = 3
)

// mayReuse reports whether the attributes of the destination's inode allow it to be the copy.
func (t *transfer) mayReuse(current item) bool {
	source, existing := current.source, current.existing
	switch {
	case current.mustCopy || existing == nil || existing.getType() != source.getType():
		return false
	case existing.LinkCount > source.LinkCount:
		// Some of its names may be separate files in the source by now.
		return false
	case source.isHardLinked() && !t.mayChangeAttributes(existing):
		// Linux may deny a link to another user's file.
		return false
	case source.isHardLinked() && t.needsLostWritesMark(current):
		// It may have the mark, and then cannot gain a missing name.
		return false
	case source.getType() == syscall.S_IFREG && (existing.Size != source.Size || !existing.ModifyTime.Equal(source.ModifyTime)):
		return false
	}
	return t.canUpdate(existing, source)
}

// isReusable reports whether the destination's inode needs at most new attributes.
func (t *transfer) isReusable(ctx context.Context, current item) (bool, error) {
	isRegular := current.source.getType() == syscall.S_IFREG
	if mayReuse := t.mayReuse(current); !mayReuse || isRegular && !t.ComparesContent {
		return mayReuse, nil
	}
	isSame, err := t.hasSameContent(ctx, current.source, current.existing)
	if errors.Is(err, errUnreadableCopy) {
		return false, nil // Its replacement repairs it.
	}
	if isSame && isRegular {
		t.progress.Verified.Add(1)
	}
	return isSame, err
}

// copyFile makes the destination's name hold a copy of a non-directory.
func (t *transfer) copyFile(ctx context.Context, current item) {
	isReusable, err := t.isReusable(ctx, current)
	t.finishComparison(ctx, current, isReusable, err)
}

// compareSmallFiles is copyFile for neighbours in the source. They share blobs in a backup,
// which stay in its cache only if few pages are compared at a time, and each in order.
func (t *transfer) compareSmallFiles(ctx context.Context, items []item) {
	isReusable, failures := make([]bool, len(items)), make([]error, len(items))
	t.comparedPages <- struct{}{}
	var reads errgroup.Group
	reads.SetLimit(maxBatchReadCount)
	for index, current := range items {
		reads.Go(func() error {
			isReusable[index], failures[index] = t.isReusable(ctx, current)
			return nil
		})
	}
	_ = reads.Wait() // The errors are in failures.
	<-t.comparedPages
	for index, current := range items {
		t.spawn(&current.parent.changes, func() { t.finishComparison(ctx, current, isReusable[index], failures[index]) })
	}
}

// finishComparison continues copyFile with the results of isReusable.
func (t *transfer) finishComparison(ctx context.Context, current item, isReusable bool, err error) {
	switch {
	case err != nil && !errors.Is(err, errUnstable):
		t.finishFile(ctx, current, nil, err)
	case isReusable:
		t.finishFile(ctx, current, current.existing, t.updateAttributes(ctx, current.source, current.existing, t.hasAttributes(current.existing, current.source)))
	case t.isBatched(current):
		t.copyBatch(ctx, []item{current})
	default:
		t.copyAlone(ctx, current)
	}
}

// finishFile records the outcome of a non-directory, exactly once.
func (t *transfer) finishFile(ctx context.Context, current item, copied *entry, err error) {
	if group := current.links; group != nil {
		group.source, group.copied, group.err = current.source, copied, err
		close(group.done)
	}
	if t.isKeptAfter(err) {
		t.progress.Unchanged.Add(1)
		return
	}
	if err == nil {
		err = t.restoreLostWritesMark(ctx, current, copied)
	}
	if err == nil {
		err = current.source.checkACL()
	}
	t.reportFailure(ctx, current.source.getPath(), describeWriteError(err))
}

// copyAlone copies a non-directory outside a batch. It starts again if the source changes, or another run removes the temporary file.
func (t *transfer) copyAlone(ctx context.Context, current item) {
	var copied *entry
	var err error
	for attempt := 1; ; attempt++ {
		// A symbolic link or special file has its content from the start. Its attributes follow, and a run that keeps it would never set them.
		isDirect := current.existing == nil && current.source.getType() != syscall.S_IFREG && !t.KeepsExisting
		err = t.publishWithinQuota(ctx, current, func(isReplacement bool) error {
			return t.publishInode(ctx, current, isDirect, func(name string) (err error) {
				if copied, err = t.createCopy(ctx, current, name, attempt == maxAttemptCount, isReplacement); err == nil {
					err = t.copyAttributes(ctx, current.source, copied)
				}
				return err
			})
		})
		if t.command == commandImport || attempt == maxAttemptCount || !errors.Is(err, errUnstable) && !isAbsent(err) {
			break
		}
		source, _ := describeEntry(ctx, current.source.parent, current.source.name)
		if source == nil || source.getType() != current.source.getType() {
			break
		}
		// The other names of a link group must not become links to the copy of a different inode.
		if current.links != nil && source.id != current.source.id {
			err = errUnstable
			break
		}
		current.source = source
	}
	if err == nil {
		if t.recordChange(ActionCopy, current.parent, current.name); copied != nil {
			copied.name = current.name
		} else if current.source.getType() == syscall.S_IFREG {
			t.progress.CopiedBytes.Add(current.source.Size)
		}
		err = t.verifyCopies(ctx, []item{current})[0]
	}
	t.finishFile(ctx, current, copied, err)
}

// createCopy creates the copy under name, without its final attributes. If acceptsGrowth, the source may be appended to meanwhile.
// If isReplacement, the copy is in a volumeDirectory, and needs quota only for its growth over current.existing.
func (t *transfer) createCopy(ctx context.Context, current item, name string, acceptsGrowth, isReplacement bool) (_ *entry, err error) {
	source, initial := current.source, t.describeNewInode(current.source, 0o600)
	if source.getType() != syscall.S_IFREG {
		var symlinkTarget string
		if source.getType() == syscall.S_IFLNK {
			if symlinkTarget, err = source.parent.readLink(ctx, source); err != nil {
				return nil, describeSourceError(err)
			}
		}
		return current.parent.createInode(ctx, name, initial, symlinkTarget)
	}
	reader, err := source.parent.openFile(ctx, source)
	if err != nil {
		return nil, describeSourceError(err)
	}
	defer reader.close()
	writer, created, err := current.parent.createFile(ctx, name, initial)
	if err != nil {
		return nil, err
	}
	defer writer.close()
	size := int64(source.Size)
	if isReplacement {
		if err := writer.(volumeWriter).handle.ExtendReplacement(ctx, size, current.existing.Inode); err != nil {
			return nil, err
		}
	}
	if acceptsGrowth {
		size, err = t.copyStablePrefix(ctx, reader, writer, source)
	} else if err = t.copyContent(ctx, reader, writer, size); err == nil {
		err = checkUnchanged(ctx, reader, source, false)
	}
	if err != nil {
		return nil, err
	}
	return created, writer.finish(ctx, size)
}

// copyContent keeps holes.
func (t *transfer) copyContent(ctx context.Context, reader fileReader, writer rangeWriter, size int64) error {
	bufferSize := min(blockSize, size)
	if err := t.blockMemory.Acquire(ctx, bufferSize); err != nil {
		return err
	}
	defer t.blockMemory.Release(bufferSize)
	buffer := make([]byte, bufferSize)
	for offset, dataEnd := int64(0), int64(0); offset < size; {
		err := ctx.Err()
		if err != nil {
			return err
		}
		if offset >= dataEnd {
			if offset, dataEnd, err = findData(ctx, reader, offset, size); err != nil {
				return err
			}
			continue
		}
		block := buffer[:min(blockSize, dataEnd-offset)]
		if err := reader.readRange(ctx, block, offset); err != nil {
			return err
		}
		if err := writer.writeRange(ctx, block, offset); err != nil {
			return err
		}
		offset += int64(len(block))
		t.progress.CopiedBytes.Add(uint64(len(block)))
	}
	return nil
}

// findData returns the first range of data in [offset, size), or an empty one at size.
func findData(ctx context.Context, reader fileReader, offset, size int64) (start, end int64, err error) {
	if start, err = reader.seekSparse(ctx, offset, true); err == nil && start < size {
		end, err = reader.seekSparse(ctx, start, false)
	}
	if errors.Is(err, syscall.ENXIO) || err == nil && start >= size {
		return size, size, nil
	}
	return start, min(end, size), err
}

// checkUnchanged returns errUnstable unless reader has read source as it was described.
// If acceptsGrowth, it accepts any larger file, and the caller checks the content.
func checkUnchanged(ctx context.Context, reader fileReader, source *entry, acceptsGrowth bool) error {
	current, err := reader.getAttributes(ctx)
	if err != nil {
		return describeSourceError(err)
	}
	isSame := current.Size == source.Size && current.ChangeTime.Equal(source.ChangeTime) && current.ContentVersion == source.ContentVersion
	if current.Inode == source.Inode && (isSame || acceptsGrowth && current.Size > source.Size) {
		return nil
	}
	return errUnstable
}

package importer

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxSmallFileSize is the largest file that is created in a batch.
	maxSmallFileSize = 1 << 20
	// maxBatchDataSize is the amount of data at which a batch is closed.
	maxBatchDataSize = 8 << 20
	// uploadCost is charged against maxBufferedSize for each chunk: its goroutine and buffers, in bytes.
	uploadCost = 16 << 10
	// blockSize is the unit in which large files are copied and compared.
	blockSize = 4 << 20
)

func isSmallFile(source *sourceEntry) bool {
	return source.getType() == syscall.S_IFREG && source.stat.Size <= maxSmallFileSize
}

// importFile imports a non-directory, and returns its inode. Unless mayReuse, that is a new one.
func (i *importer) importFile(ctx context.Context, current item, mayReuse bool) (client.Inode, error) {
	isReusable, err := i.isReusable(ctx, current)
	if err != nil {
		return 0, err
	}
	if isReusable && mayReuse {
		return current.existing.Inode, i.updateAttributes(ctx, current.sourceEntry, current.existing)
	}
	if err := i.removeExisting(ctx, current); err != nil {
		return 0, err
	}
	if isSmallFile(current.sourceEntry) {
		created := i.copySmallFiles(ctx, []item{current})[0]
		return created.Inode, created.Err
	}
	entry, err := i.createInode(ctx, current)
	if err == nil {
		err = i.copyAttributes(ctx, current.sourceEntry, &client.Description{Attributes: entry.Attributes})
	}
	if err != nil {
		return 0, err
	}
	i.progress.Copied.Add(1)
	return entry.Inode, i.verifyCopies(ctx, []item{current})[0]
}

// isReusable reports whether the destination's inode needs at most new attributes.
func (i *importer) isReusable(ctx context.Context, current item) (bool, error) {
	existing := current.existing
	switch {
	case existing == nil || existing.Mode&syscall.S_IFMT != current.getType():
		return false, nil
	case uint64(existing.LinkCount) > current.getLinkCount():
		// Some of its names may be separate files in the source by now.
		return false, nil
	case current.getType() != syscall.S_IFREG:
		return i.hasSameContent(ctx, current.sourceEntry, existing)
	case existing.Size != uint64(current.stat.Size) || !existing.ModifyTime.Equal(current.getModifyTime()):
		return false, nil
	case !i.ComparesContent:
		return true, nil
	}
	isSame, err := i.hasSameContent(ctx, current.sourceEntry, existing)
	if isSame {
		i.progress.Verified.Add(1)
	}
	return isSame, err
}

// copySmallFiles creates and verifies files of one directory.
func (i *importer) copySmallFiles(ctx context.Context, batch []item) []client.CreatedFile {
	outcomes := make([]client.CreatedFile, len(batch))
	if err := i.createSmallFiles(ctx, batch, outcomes); err != nil {
		return slices.Repeat([]client.CreatedFile{{Err: err}}, len(batch))
	}
	var copies []item
	var positions []int
	for position, current := range batch {
		if outcomes[position].Err == nil {
			i.progress.Copied.Add(1)
			i.progress.CopiedBytes.Add(uint64(current.stat.Size))
			copies, positions = append(copies, current), append(positions, position)
		}
	}
	for index, err := range i.verifyCopies(ctx, copies) {
		outcomes[positions[index]].Err = err
	}
	return outcomes
}

// createSmallFiles fills outcomes, or returns an error that applies to all.
func (i *importer) createSmallFiles(ctx context.Context, batch []item, outcomes []client.CreatedFile) error {
	load := i.shardLoads[volume.InodeID(batch[0].directory).Shard()]
	if err := load.Acquire(ctx, int64(len(batch))); err != nil {
		return err
	}
	defer load.Release(int64(len(batch)))
	var dataSize int64
	for _, current := range batch {
		if dataSize += current.stat.Size; current.stat.Size > volume.MaxInlineSize {
			dataSize += uploadCost
		}
	}
	if err := i.memory.Acquire(ctx, dataSize); err != nil {
		return err
	}
	defer i.memory.Release(dataSize)

	var files []client.NewFile
	var positions []int
	for position, current := range batch {
		file := client.NewFile{
			Name: current.name, Mode: current.stat.Mode & permissionBits, UID: current.stat.Uid, GID: current.stat.Gid,
			AccessTime: current.getAccessTime(), ModifyTime: current.getModifyTime(), Xattrs: current.xattrs,
		}
		if file.Data, outcomes[position].Err = current.readAll(); outcomes[position].Err == nil {
			files, positions = append(files, file), append(positions, position)
		}
	}
	for index, created := range i.inodes.CreateFiles(ctx, batch[0].directory, files) {
		outcomes[positions[index]] = client.CreatedFile{Inode: created.Inode, Err: describeWriteError(created.Err)}
	}
	return nil
}

// createInode creates a large file, a symbolic link or a special file.
func (i *importer) createInode(ctx context.Context, current item) (client.Entry, error) {
	switch current.getType() {
	case syscall.S_IFLNK:
		return i.inodes.Symlink(ctx, current.directory, current.name, current.symlinkTarget, current.describeNewInode())
	case syscall.S_IFREG:
		handle, entry, err := i.inodes.Create(ctx, current.directory, current.name, syscall.O_WRONLY|syscall.O_EXCL, current.describeNewInode())
		if err != nil {
			return entry, err
		}
		defer handle.Release()
		return entry, describeWriteError(errors.Join(i.copyContent(ctx, current.sourceEntry, handle), handle.Sync(ctx)))
	default:
		return i.inodes.MakeNode(ctx, current.directory, current.name, current.describeNewInode())
	}
}

// copyContent keeps holes.
func (i *importer) copyContent(ctx context.Context, source *sourceEntry, handle *client.Handle) error {
	if err := i.memory.Acquire(ctx, blockSize); err != nil {
		return err
	}
	defer i.memory.Release(blockSize)
	file, err := source.open()
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := make([]byte, min(blockSize, source.stat.Size))
	for offset, dataEnd := int64(0), int64(0); offset < source.stat.Size; {
		if offset >= dataEnd {
			if offset, dataEnd, err = findData(file, offset, source.stat.Size); err != nil {
				return err
			}
			continue
		}
		block := buffer[:min(blockSize, dataEnd-offset)]
		if err := readRange(file, block, offset); err != nil {
			return err
		}
		if err := handle.WriteAt(ctx, block, offset); err != nil {
			return err
		}
		offset += int64(len(block))
		i.progress.CopiedBytes.Add(uint64(len(block)))
	}
	if err := source.checkUnchanged(); err != nil {
		return err
	}
	return handle.Truncate(ctx, source.stat.Size)
}

package client

import (
	"context"
	"syscall"

	"github.com/kivane/kivo/internal/client/metareader"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Allocation describes a call of fallocate(2) on Length bytes at Offset.
type Allocation struct {
	Offset, Length int64
	// IsErasing makes the range a hole, which reads as zeros.
	IsErasing bool
	// KeepsSize leaves a file as short as it is. Otherwise the file grows to the end of the range.
	KeepsSize bool
}

// Allocate applies allocation, and is durable when it returns. It reserves no space, because every write goes to new chunks.
func (handle *Handle) Allocate(ctx context.Context, allocation Allocation) error {
	if allocation.Length <= 0 {
		return syscall.EINVAL
	}
	if err := handle.checkChange(allocation.Offset, int(allocation.Length)); err != nil {
		return err
	}
	message := &metapb.Allocation{
		Start: uint64(allocation.Offset), End: uint64(allocation.Offset + allocation.Length), IsErasing: allocation.IsErasing, KeepsSize: allocation.KeepsSize,
	}
	return runMutation(ctx, func(ctx context.Context) error { return handle.descriptor.Allocate(ctx, message) })
}

// SeekData returns the first offset at or after offset that is not in a hole. It fails with ENXIO if there is none.
func (handle *Handle) SeekData(ctx context.Context, offset int64) (int64, error) {
	return handle.seekSparse(ctx, offset, true)
}

// SeekHole returns the first offset at or after offset that is in a hole, or the size. It fails with ENXIO at or after the end.
func (handle *Handle) SeekHole(ctx context.Context, offset int64) (int64, error) {
	return handle.seekSparse(ctx, offset, false)
}

func (handle *Handle) seekSparse(ctx context.Context, offset int64, isData bool) (int64, error) {
	if handle.isReleased.Load() {
		return 0, syscall.EBADF
	}
	found, size, err := handle.findBoundary(ctx, uint64(offset), isData)
	if err == nil && (uint64(offset) >= size || isData && found >= size) {
		err = syscall.ENXIO
	}
	return int64(min(found, size)), convertError(err)
}

// findBoundary returns the start of the next data or hole, which may be past size.
func (handle *Handle) findBoundary(ctx context.Context, offset uint64, isData bool) (found, size uint64, _ error) {
	inodes := handle.inodes
	// Holes are known only of the committed file.
	if err := inodes.writes.SyncInode(ctx, handle.descriptor.ID()); err != nil {
		return 0, 0, err
	}
	overlay := inodes.writes.GetBaseOverlay(handle.descriptor.ID())
	query := inodes.newRecentQuery(handle.descriptor.ID())
	query.Part = metareader.PartExtents
	for {
		query.Offset = min(offset, volume.MaxFileSize)
		view, err := inodes.getBase(ctx, &overlay, query)
		if err != nil {
			return 0, 0, err
		}
		size = view.Attributes.GetSize()
		// Any hole may count as data. That saves the scan of a dense file, and covers stores through a mapping.
		if offset >= size || view.Attributes.GetAllocatedSize() == size || inodes.writeLeases.IsPinned(handle.descriptor.ID()) {
			if isData {
				return offset, size, nil
			}
			return size, size, nil
		}
		window, _ := view.FindWindow(offset)
		for _, extent := range findExtents(window, offset, window.End) {
			if isData {
				return max(offset, extent.GetOffset()), size, nil
			}
			if extent.GetOffset() > offset {
				break
			}
			offset = extent.GetEnd()
		}
		if !isData && offset < window.End {
			return offset, size, nil
		}
		offset = max(offset, window.End)
	}
}

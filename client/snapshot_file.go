package client

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// SnapshotFile reads a regular file of a [Snapshot]. It is safe for concurrent use, and needs no closing.
type SnapshotFile struct {
	snapshot   *Snapshot
	attributes Attributes
	// page holds the extents that were loaded last, or nil.
	page atomic.Pointer[extentPage]
}

// extentPage has all extents of a file that overlap [start, end).
type extentPage struct {
	start, end uint64
	extents    []*metapb.Extent
}

// OpenFile returns a reader of a regular file that the snapshot has described.
func (snapshot *Snapshot) OpenFile(description *Description) *SnapshotFile {
	file := &SnapshotFile{snapshot: snapshot, attributes: description.Attributes}
	if description.hasAllExtents {
		file.page.Store(&extentPage{end: volume.MaxFileSize, extents: description.extents})
	}
	return file
}

// loadPage returns a page that contains offset.
func (file *SnapshotFile) loadPage(ctx context.Context, offset uint64) (*extentPage, error) {
	if page := file.page.Load(); page != nil && page.start <= offset && offset < page.end {
		return page, nil
	}
	inode := volume.InodeID(file.attributes.Inode)
	request := &metapb.SnapshotExtentsRequest{Snapshot: file.snapshot.id, Inode: uint64(inode), Offset: offset}
	response, err := readShard(ctx, file.snapshot, inode.Shard(), request, metapb.SnapshotReadClient.GetExtents)
	if err != nil {
		return nil, err
	}
	if response.Errno != 0 {
		return nil, syscall.Errno(response.Errno)
	}
	page := &extentPage{start: offset, end: response.End, extents: response.Extents}
	file.page.Store(page)
	return page, nil
}

// ReadAt fills buffer from offset, and returns a smaller count only at the end of the file.
func (file *SnapshotFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (count int, _ error) {
	if offset < 0 {
		return 0, syscall.EINVAL
	}
	for start := uint64(offset); count < len(buffer) && start < file.attributes.Size; start = uint64(offset) + uint64(count) {
		page, err := file.loadPage(ctx, start)
		if err != nil {
			return count, err
		}
		part := buffer[count:][:min(uint64(len(buffer)-count), page.end-start)]
		partCount, err := file.readExtents(ctx, page.extents, part, start)
		if err != nil {
			return count, err
		}
		count += partCount
	}
	return count, nil
}

// readExtents is ReadAt for a range that no other extents overlap.
func (file *SnapshotFile) readExtents(ctx context.Context, extents []*metapb.Extent, buffer []byte, offset uint64) (int, error) {
	described := &Description{Attributes: file.attributes, extents: extents, hasAllExtents: true}
	count, err := file.snapshot.inodes.ReadDescribed(ctx, described, buffer, int64(offset))
	if err != nil {
		// The deletion of a snapshot frees its chunks.
		if _, cause := file.snapshot.Describe(ctx, file.attributes.Inode); errors.Is(cause, ErrSnapshotDeleted) {
			return 0, cause
		}
	}
	return count, err
}

// SeekSparse is lseek with SEEK_DATA if isData, and otherwise with SEEK_HOLE.
func (file *SnapshotFile) SeekSparse(ctx context.Context, offset int64, isData bool) (int64, error) {
	position, size := uint64(offset), file.attributes.Size
	if offset < 0 || position >= size {
		return 0, syscall.ENXIO
	}
	for position < size {
		page, err := file.loadPage(ctx, position)
		if err != nil {
			return 0, err
		}
		for _, extent := range page.extents {
			if isData && extent.GetEnd() > position {
				return int64(max(position, extent.Offset)), nil
			}
			if !isData && extent.Offset <= position {
				position = max(position, extent.GetEnd())
			}
		}
		if !isData && position < page.end {
			return int64(min(position, size)), nil
		}
		position = max(position, page.end)
	}
	if isData {
		return 0, syscall.ENXIO
	}
	return int64(size), nil
}

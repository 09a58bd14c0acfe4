package client

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"github.com/kivane/kivo/internal/pb/metapb"
)

const contentIDSize = 16

// SnapshotExtent is a range of a [SnapshotFile] that is no hole. It has at most 4 MiB.
type SnapshotExtent struct {
	Offset uint64
	Length uint32

	extent *metapb.Extent
}

// IsInline reports whether ReadExtent needs no request.
func (extent SnapshotExtent) IsInline() bool { return extent.extent.Chunk == nil }

// GetContentID identifies the extent's bytes without reading them. Two extents with the same ID, of any
// snapshots of one volume, have the same bytes at each file offset that both cover.
func (extent SnapshotExtent) GetContentID() []byte {
	chunk := extent.extent.GetChunk()
	identity := make([]byte, 0, 5*8+len(extent.extent.InlineData))
	for _, number := range []uint64{
		extent.Offset - uint64(extent.extent.ChunkOffset), chunk.GetSession(), chunk.GetCounter(), chunk.GetChecksum(), uint64(chunk.GetSize()),
	} {
		identity = binary.BigEndian.AppendUint64(identity, number)
	}
	digest := sha256.Sum256(append(identity, extent.extent.InlineData...))
	return digest[:contentIDSize]
}

// ListExtents returns the extents from offset to nextOffset, in order. offset is 0 or an earlier nextOffset, and the last of those is the size of the file.
func (file *SnapshotFile) ListExtents(ctx context.Context, offset uint64) (extents []SnapshotExtent, nextOffset uint64, _ error) {
	page, err := file.loadPage(ctx, offset)
	if err != nil {
		return nil, 0, err
	}
	size := file.attributes.Size
	for _, extent := range page.extents {
		if offset < extent.GetEnd() && extent.Offset < size {
			extents = append(extents, SnapshotExtent{extent.Offset, uint32(min(extent.GetEnd(), size) - extent.Offset), extent})
		}
	}
	return extents, min(page.end, size), nil
}

// ReadExtent fills buffer, which has the length of extent.
func (file *SnapshotFile) ReadExtent(ctx context.Context, extent SnapshotExtent, buffer []byte) error {
	_, err := file.readExtents(ctx, []*metapb.Extent{extent.extent}, buffer, extent.Offset)
	return err
}

package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxRowDataSize is the largest piece whose bytes are stored in its row.
	maxRowDataSize = 64
	// maxSharedBlobSize bounds a blob with several pieces, in bytes.
	maxSharedBlobSize = 1 << 20
	// maxCopySize bounds exporter.memory. A copy needs up to five times its size.
	maxCopySize = 64 << 20
	// extentBatchCount is the number of a large file's extents whose rows are added together.
	extentBatchCount = 64
	// maxConcurrentBlobCount bounds the blobs in progress of one file, or of one page of entries.
	maxConcurrentBlobCount = 16
	// maxConcurrentReadCount bounds the reads of chunks for one blob.
	maxConcurrentReadCount = 16
)

// pieceCopy is a piece whose bytes the repository lacks.
type pieceCopy struct {
	inode  client.Inode
	file   *client.SnapshotFile
	extent client.SnapshotExtent
	piece  *backuppb.Piece
}

// planPiece returns the piece for an extent. It refers to the blob of old, which may be nil, if that
// has the extent's bytes. Otherwise it is appended to copies, and is complete after copyPieces.
func planPiece(copies []pieceCopy, source pieceCopy, old *backuppb.Piece) ([]pieceCopy, *backuppb.Piece) {
	piece := &backuppb.Piece{Offset: source.extent.Offset, Length: source.extent.Length}
	if piece.Length > maxRowDataSize {
		piece.ContentId = source.extent.GetContentID()
	}
	if piece.ContentId != nil && bytes.Equal(old.GetContentId(), piece.ContentId) && old.Offset <= piece.Offset && getPieceEnd(piece) <= getPieceEnd(old) {
		piece.Blob, piece.BlobOffset = old.Blob, old.BlobOffset+uint32(piece.Offset-old.Offset)
		return copies, piece
	}
	source.piece = piece
	return append(copies, source), piece
}

// planEmbeddedPieces gives record the pieces of inode, which has all its extents.
func (e *exporter) planEmbeddedPieces(
	ctx context.Context, copies []pieceCopy, inode *client.SnapshotInode, record *backuppb.Record, old []*backuppb.Piece,
) ([]pieceCopy, error) {
	if inode.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return copies, nil
	}
	file := e.snapshot.OpenFile(&inode.Description)
	extents, _, err := file.ListExtents(ctx, 0)
	for _, extent := range extents {
		var candidate, piece *backuppb.Piece
		if index := slices.IndexFunc(old, func(piece *backuppb.Piece) bool { return getPieceEnd(piece) > extent.Offset }); index >= 0 {
			candidate = old[index]
		}
		copies, piece = planPiece(copies, pieceCopy{inode: inode.Inode, file: file, extent: extent}, candidate)
		record.Pieces = append(record.Pieces, piece)
	}
	return copies, err
}

// exportExtents merges the extents of a non-directory with its pieces in the base.
func (e *exporter) exportExtents(ctx context.Context, inode *client.SnapshotInode) error {
	old, file := newRecordCursor(e.base.scanKind(ctx, inode.Inode, kindExtent)), e.snapshot.OpenFile(&inode.Description)
	defer old.stop()
	for offset := uint64(0); offset < inode.Size && inode.Mode&syscall.S_IFMT == syscall.S_IFREG; {
		extents, nextOffset, err := file.ListExtents(ctx, offset)
		if err != nil {
			return err
		}
		for batch := range slices.Chunk(extents, extentBatchCount) {
			if err := e.exportExtentBatch(ctx, pieceCopy{inode: inode.Inode, file: file}, batch, old); err != nil {
				return err
			}
		}
		offset = nextOffset
	}
	return e.deletePieces(ctx, old, volume.MaxFileSize)
}

// deletePieces deletes the rows of old that end at or before offset.
func (e *exporter) deletePieces(ctx context.Context, old *recordCursor, offset uint64) error {
	for ; old.current.Record != nil && bytes.Compare(old.current.key, makeExtentKey(getKeyInode(old.current.key), offset)) <= 0; old.advance() {
		if err := e.writer.addRecords(ctx, keyedRecord{key: old.current.key}); err != nil {
			return err
		}
	}
	return old.err
}

func (e *exporter) exportExtentBatch(ctx context.Context, source pieceCopy, extents []client.SnapshotExtent, old *recordCursor) error {
	var copies []pieceCopy
	var records []keyedRecord
	for _, source.extent = range extents {
		if err := e.deletePieces(ctx, old, source.extent.Offset); err != nil {
			return err
		}
		var candidate, piece *backuppb.Piece
		if pieces := old.current.GetPieces(); len(pieces) > 0 {
			candidate = pieces[0]
		}
		copies, piece = planPiece(copies, source, candidate)
		key := makeExtentKey(source.inode, getPieceEnd(piece))
		records = append(records, keyedRecord{key, &backuppb.Record{Pieces: []*backuppb.Piece{piece}}})
		// The new row replaces an old one with its key, which therefore must not be deleted.
		if err := e.deletePieces(ctx, old, getPieceEnd(piece)-1); err != nil {
			return err
		}
		if bytes.Equal(old.current.key, key) {
			old.advance()
		}
	}
	if err := e.copyPieces(ctx, copies); err != nil {
		return err
	}
	return e.writer.addRecords(ctx, records...)
}

// copyPieces reads the bytes of copies from the snapshot. Neighbours share a blob.
func (e *exporter) copyPieces(ctx context.Context, copies []pieceCopy) error {
	var blobs errgroup.Group
	blobs.SetLimit(maxConcurrentBlobCount)
	for len(copies) > 0 {
		count, size := 1, int(copies[0].extent.Length)
		for ; count < len(copies) && size+int(copies[count].extent.Length) <= maxSharedBlobSize; count++ {
			size += int(copies[count].extent.Length)
		}
		members := copies[:count]
		copies = copies[count:]
		blobs.Go(func() error { return e.copyBlob(ctx, members, size) })
	}
	return blobs.Wait()
}

// copyBlob stores copies, which have size bytes in all, in their rows and in at most one blob.
func (e *exporter) copyBlob(ctx context.Context, copies []pieceCopy, size int) error {
	if err := e.memory.Acquire(ctx, int64(size)); err != nil {
		return err
	}
	defer e.memory.Release(int64(size))
	data := make([]byte, 0, size)
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentReadCount)
	var inlineErr error
	for _, source := range copies {
		var buffer []byte
		if length := int(source.extent.Length); length <= maxRowDataSize {
			buffer = make([]byte, length)
			source.piece.Data = buffer
		} else {
			source.piece.BlobOffset, data = uint32(len(data)), data[:len(data)+length]
			buffer = data[source.piece.BlobOffset:]
		}
		if !source.extent.IsInline() {
			reads.Go(func() error { return e.readPiece(ctx, source, buffer) })
		} else if inlineErr == nil {
			inlineErr = e.readPiece(ctx, source, buffer)
		}
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	if e.progress.Bytes.Add(uint64(size)); inlineErr != nil || len(data) == 0 {
		return inlineErr
	}
	blob, err := e.writer.data.WriteBlob(ctx, data)
	for _, source := range copies {
		if source.piece.Data == nil && source.piece.Damage == "" {
			source.piece.Blob = blob
		}
	}
	return err
}

// readPiece marks a piece whose chunk is damaged. It then has no content ID, so no later run reuses it.
func (e *exporter) readPiece(ctx context.Context, source pieceCopy, buffer []byte) error {
	err := source.file.ReadExtent(ctx, source.extent, buffer)
	if damage := findChunkDamage(err); damage != "" {
		e.isIncomplete.Store(true)
		source.piece.Damage, source.piece.Data, source.piece.ContentId = damage, nil, nil
	} else if err != nil {
		filePath, _ := findPath(ctx, e.snapshot, source.inode) // After an error it has the inode's number.
		return fmt.Errorf("read %q at offset %d: %w", filePath, source.extent.Offset, err)
	}
	return nil
}

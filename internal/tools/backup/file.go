package backup

import (
	"context"
	"fmt"
	"sort"
	"sync"
	"syscall"

	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup/repository"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// windowPieceCount is the number of pieces that a File loads at a time.
	windowPieceCount = 256
	// readAheadSize is divided among the open large files, in bytes.
	readAheadSize = 48 << 20
)

// File reads a regular file of a backup. It is fastest at rising offsets, and is not safe for concurrent use.
type File struct {
	reader *Reader
	inode  *Inode
	// window has all pieces that overlap [windowStart, windowEnd).
	window                 []*backuppb.Piece
	windowStart, windowEnd uint64
	// readAheadEnd is the offset up to which blobs have been requested.
	readAheadEnd uint64
	readAheads   sync.WaitGroup
}

// OpenFile returns a File, which must be closed.
func (reader *Reader) OpenFile(inode *Inode) *File {
	if inode.isEmbedded {
		return &File{reader: reader, inode: inode, window: inode.pieces, windowEnd: volume.MaxFileSize}
	}
	reader.largeFileCount.Add(1)
	return &File{reader: reader, inode: inode}
}

// Close waits for the reads in the background.
func (file *File) Close() {
	if file.readAheads.Wait(); !file.inode.isEmbedded {
		file.reader.largeFileCount.Add(-1)
	}
}

// listPieces returns some of the pieces that end after offset, in order, and none only if there are none.
func (file *File) listPieces(ctx context.Context, offset uint64) ([]*backuppb.Piece, error) {
	if offset < file.windowStart || offset >= file.windowEnd {
		var window []*backuppb.Piece
		end, inode := uint64(volume.MaxFileSize), file.inode.Inode
		for record, err := range file.reader.tree.scanRecords(ctx, makeExtentKey(inode, offset+1), makeKey(inode, kindExtent+1)) {
			if err != nil {
				return nil, err
			}
			if window = append(window, record.Pieces...); len(window) >= windowPieceCount {
				end = getPieceEnd(window[len(window)-1])
				break
			}
		}
		file.window, file.windowStart, file.windowEnd = window, offset, end
	}
	return file.window[sort.Search(len(file.window), func(index int) bool { return getPieceEnd(file.window[index]) > offset }):], nil
}

func checkPiece(piece *backuppb.Piece) error {
	if piece.Damage != "" {
		return volumeDamageError(fmt.Sprintf("%s, at offset %d", piece.Damage, piece.Offset))
	}
	return nil
}

// readPiece returns the bytes of piece, which the caller must not modify.
func (reader *Reader) readPiece(ctx context.Context, piece *backuppb.Piece) (_ []byte, err error) {
	if err := checkPiece(piece); err != nil {
		return nil, err
	}
	data := piece.Data
	if piece.Blob != nil {
		if data, err = reader.data.Get(ctx, piece.Blob); err != nil {
			return nil, err
		}
	}
	end := uint64(piece.BlobOffset) + uint64(piece.Length)
	if end > uint64(len(data)) {
		return nil, fmt.Errorf("%w: the piece at offset %d ends at byte %d of %d", repository.ErrDamaged, piece.Offset, end, len(data))
	}
	return data[piece.BlobOffset:end], nil
}

// startReadAhead loads the blobs of the pieces that follow the first into the cache.
func (file *File) startReadAhead(ctx context.Context, pieces []*backuppb.Piece) {
	remainingSize := readAheadSize / max(1, file.reader.largeFileCount.Load())
	for index := 1; index < len(pieces); index++ {
		blob := pieces[index].Blob
		if blob == nil || repository.GetBlobID(blob) == repository.GetBlobID(pieces[index-1].Blob) {
			continue
		}
		if remainingSize -= int64(blob.Size); remainingSize < 0 {
			return
		}
		if end := getPieceEnd(pieces[index]); end > file.readAheadEnd {
			file.readAheadEnd = end
			file.readAheads.Go(func() { _, _ = file.reader.data.Get(ctx, blob) }) // The read of the piece reports an error.
		}
	}
}

// ReadAt fills buffer from offset, and returns a smaller count only at the end of the file.
func (file *File) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	start := min(uint64(offset), file.inode.Size)
	end := min(start+uint64(len(buffer)), file.inode.Size)
	for position := start; position < end; {
		pieces, err := file.listPieces(ctx, position)
		if err != nil {
			return 0, err
		}
		dataStart := end
		if len(pieces) > 0 {
			dataStart = min(max(position, pieces[0].Offset), end)
		}
		if clear(buffer[position-start : dataStart-start]); dataStart == end {
			break
		}
		file.startReadAhead(ctx, pieces)
		data, err := file.reader.readPiece(ctx, pieces[0])
		if err != nil {
			return 0, err
		}
		copy(buffer[dataStart-start:end-start], data[dataStart-pieces[0].Offset:])
		position = getPieceEnd(pieces[0])
	}
	return int(end - start), nil
}

// SeekSparse is lseek with SEEK_DATA if isData, and otherwise with SEEK_HOLE. Each piece is followed by
// a hole, possibly of length 0, so that a copy reads whole pieces.
func (file *File) SeekSparse(ctx context.Context, offset int64, isData bool) (int64, error) {
	pieces, err := file.listPieces(ctx, uint64(offset))
	switch {
	case err != nil:
		return 0, err
	case uint64(offset) >= file.inode.Size || isData && len(pieces) == 0:
		return 0, syscall.ENXIO
	case isData:
		return max(offset, int64(pieces[0].Offset)), nil
	case len(pieces) == 0 || pieces[0].Offset > uint64(offset):
		return offset, nil
	}
	return int64(getPieceEnd(pieces[0])), nil
}

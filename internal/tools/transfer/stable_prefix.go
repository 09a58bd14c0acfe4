package transfer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
)

type rangeWriter interface {
	writeRange(ctx context.Context, block []byte, offset int64) error
}

// digestWriter hashes each range with its offset, and passes it on unless next is nil.
type digestWriter struct {
	digest hash.Hash
	next   rangeWriter
}

func (writer digestWriter) writeRange(ctx context.Context, block []byte, offset int64) error {
	writer.digest.Write(binary.BigEndian.AppendUint64(nil, uint64(offset)))
	writer.digest.Write(block)
	if writer.next == nil {
		return nil
	}
	return writer.next.writeRange(ctx, block, offset)
}

// minTailLimit is the growth that a copy follows at least. A larger file may also double.
const minTailLimit = 64 << 20

// copyStablePrefix copies a file that may be growing, and returns the size of the copy.
//
// It reads until a read ends at the end of the file, which fixes the size at one instant. Each byte is read once
// before and once after that instant, so the file had the copy's content then if both passes agree.
func (t *transfer) copyStablePrefix(ctx context.Context, reader fileReader, writer rangeWriter, source *entry) (size int64, err error) {
	describedSize := int64(source.Size)
	copied, reread := digestWriter{digest: sha256.New(), next: writer}, digestWriter{digest: sha256.New()}
	if err := t.copyContent(ctx, reader, copied, describedSize); err != nil {
		return 0, err
	}
	if err := checkUnchanged(ctx, reader, source, false); !errors.Is(err, errUnstable) {
		return describedSize, err
	}
	limit := describedSize + max(describedSize, minTailLimit)
	if size, err = t.copyTail(ctx, reader, copied, describedSize, limit); err != nil || size == limit {
		return 0, cmp.Or(err, errUnstable)
	}
	// The reads that follow are no older than these attributes.
	if err := checkUnchanged(ctx, reader, source, true); err != nil {
		return 0, err
	}
	if err := t.copyContent(ctx, reader, reread, describedSize); err != nil {
		return 0, err
	}
	if _, err := t.copyTail(ctx, reader, reread, describedSize, size); err != nil {
		return 0, err
	}
	if !bytes.Equal(copied.digest.Sum(nil), reread.digest.Sum(nil)) {
		return 0, errUnstable
	}
	return size, nil
}

// copyTail copies from offset up to limit or the end of the file, and returns where it stopped.
func (t *transfer) copyTail(ctx context.Context, reader fileReader, writer rangeWriter, offset, limit int64) (int64, error) {
	if err := t.memory.Acquire(ctx, blockSize); err != nil {
		return 0, err
	}
	defer t.memory.Release(blockSize)
	buffer := make([]byte, blockSize)
	for isEnd := false; !isEnd && offset < limit; {
		block := buffer[:min(blockSize, limit-offset)]
		count, err := reader.readAvailable(ctx, block, offset)
		if err == nil && count > 0 {
			err = writer.writeRange(ctx, block[:count], offset)
		}
		if err != nil {
			return 0, err
		}
		offset, isEnd = offset+int64(count), count < len(block)
	}
	return offset, nil
}

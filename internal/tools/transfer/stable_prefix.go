package transfer

import (
	"bytes"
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

// copyStablePrefix copies the described bytes of a file that may be growing. A larger size does not prove that those
// bytes are unchanged, so it then reads them again, and returns errUnstable unless both passes agree.
func (t *transfer) copyStablePrefix(ctx context.Context, reader fileReader, writer rangeWriter, source *entry) error {
	copied, reread := digestWriter{digest: sha256.New(), next: writer}, digestWriter{digest: sha256.New()}
	if err := t.copyContent(ctx, reader, copied, int64(source.Size)); err != nil {
		return err
	}
	if err := checkUnchanged(ctx, reader, source, false); !errors.Is(err, errUnstable) {
		return err
	}
	if err := t.copyContent(ctx, reader, reread, int64(source.Size)); err != nil {
		return err
	}
	if !bytes.Equal(copied.digest.Sum(nil), reread.digest.Sum(nil)) {
		return errUnstable
	}
	return checkUnchanged(ctx, reader, source, true)
}

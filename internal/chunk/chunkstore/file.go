package chunkstore

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxWriteSize bounds the write that a small chunk can find ahead of it
	// in the device's queue. The addend keeps a full chunk's header from needing a write of its own.
	maxWriteSize = 512<<10 + directAlignment
	// stagingSize is a multiple of directAlignment.
	stagingSize = 512 << 10
)

// segmentFile appends bytes of any length with aligned writes. It must not be used after an error.
type segmentFile struct {
	file vfs.File
	// staged holds the bytes from stagedOffset on, which is aligned. After a
	// sync it keeps the last, partial block, which the next sync writes again.
	staged       []byte
	stagedOffset int64
	// size is that of the file, which has zeros after the appended bytes.
	size int64
}

// getEnd returns the number of bytes appended.
func (file *segmentFile) getEnd() int64 { return file.stagedOffset + int64(len(file.staged)) }

// appendAligned writes data without copying it. Its address and length, and those of all earlier data, must be aligned.
func (file *segmentFile) appendAligned(data []byte) error {
	for part := range slices.Chunk(data, maxWriteSize) {
		if err := file.writeAt(part, file.stagedOffset); err != nil {
			return err
		}
		file.stagedOffset += int64(len(part))
	}
	return nil
}

// appendCopy may leave data unwritten until sync.
func (file *segmentFile) appendCopy(data []byte) error {
	for len(data) > 0 {
		if file.staged == nil {
			file.staged = make([]byte, 0, stagingSize)
		}
		size := min(len(data), stagingSize-len(file.staged))
		if file.staged, data = append(file.staged, data[:size]...), data[size:]; len(file.staged) == stagingSize {
			if err := file.appendAligned(file.staged); err != nil {
				return err
			}
			file.staged = file.staged[:0]
		}
	}
	return nil
}

// sync makes all appended bytes durable. If it extends the file, it adds up to fillSize zeros. Later syncs
// within those change neither the file's size nor its extents, and so need no commit of the file system's journal.
func (file *segmentFile) sync(fillSize int) error {
	if stagedSize := len(file.staged); stagedSize > 0 {
		if file.getEnd() <= file.size {
			fillSize = 0
		}
		padded := file.staged[:min(alignSize(stagedSize+fillSize), stagingSize)]
		clear(padded[stagedSize:])
		if err := file.writeAt(padded, file.stagedOffset); err != nil {
			return err
		}
		fullSize := stagedSize - stagedSize%directAlignment
		file.staged = append(file.staged[:0], file.staged[fullSize:]...)
		file.stagedOffset += int64(fullSize)
	}
	return file.file.SyncData()
}

func (file *segmentFile) writeAt(data []byte, offset int64) error {
	// A failed write may have changed any of these bytes.
	file.size = max(file.size, offset+int64(len(data)))
	_, err := file.file.WriteAt(data, offset)
	return err
}

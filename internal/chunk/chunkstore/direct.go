package chunkstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/chunk"
)

// Writes, compaction and the scrub bypass the page cache. That saves allocating its pages,
// leaves it to the chunks that clients read, and lets the scrub see the disk. Direct I/O needs offsets, sizes and addresses that are
// multiples of directAlignment. Go starts every allocation above 32 KiB on a page boundary.
const directAlignment = 4 << 10

func alignSize(size int) int { return (size + directAlignment - 1) / directAlignment * directAlignment }

// padRecord extends record, within its capacity, with zeros up to a multiple of directAlignment.
func padRecord(record []byte) []byte {
	padded := record[:alignSize(len(record))]
	clear(padded[len(record):])
	return padded
}

// enableDirectIO leaves file buffered unless its file system reports that it accepts directAlignment.
func enableDirectIO(file vfs.File) {
	var info unix.Statx_t
	if file.Fd() == vfs.InvalidFd || unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &info) != nil {
		return
	}
	if info.Dio_offset_align != 0 && max(info.Dio_offset_align, info.Dio_mem_align) <= directAlignment {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
}

// directReader reads ranges of any alignment from a file that uses direct I/O.
type directReader struct{ file vfs.File }

func (reader directReader) ReadAt(data []byte, offset int64) (int, error) {
	skippedSize := int(offset % directAlignment)
	size := alignSize(skippedSize + len(data))
	blocks, buffer := chunk.AllocateBuffer(max(size, 32<<10+1))
	defer buffer.Free()
	readSize, err := reader.file.ReadAt(blocks[:size], offset-int64(skippedSize))
	if copiedSize := copy(data, blocks[min(skippedSize, readSize):readSize]); copiedSize < len(data) {
		return copiedSize, err
	}
	return len(data), nil
}

package mount

import (
	"os"

	"github.com/kivane/kivo/internal/volume"
)

var (
	pageSize  = uint64(os.Getpagesize())
	wholeFile = byteRange{0, volume.MaxFileSize}.roundToPages()
)

// byteRange is [start, end) of a file.
type byteRange struct {
	start, end uint64
}

func newByteRange(offset uint64, size int) byteRange { return byteRange{offset, offset + uint64(size)} }

func (bytes byteRange) isEmpty() bool { return bytes.start >= bytes.end }

func (bytes byteRange) overlaps(other byteRange) bool {
	return max(bytes.start, other.start) < min(bytes.end, other.end)
}

// roundToPages returns the pages that bytes touches.
func (bytes byteRange) roundToPages() byteRange {
	return byteRange{bytes.start / pageSize * pageSize, (bytes.end + pageSize - 1) / pageSize * pageSize}
}

// getLastPage returns the last page that bytes touches, which is not empty.
func (bytes byteRange) getLastPage() byteRange {
	return byteRange{bytes.end - 1, bytes.end}.roundToPages()
}

// getCoveredPages returns the pages that lie entirely within bytes.
func (bytes byteRange) getCoveredPages() byteRange {
	return byteRange{(bytes.start + pageSize - 1) / pageSize * pageSize, bytes.end / pageSize * pageSize}
}

// extendTo returns the smallest range that includes bytes and other, which is not empty.
func (bytes byteRange) extendTo(other byteRange) byteRange {
	if bytes.isEmpty() {
		return other
	}
	return byteRange{min(bytes.start, other.start), max(bytes.end, other.end)}
}

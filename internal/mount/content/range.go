package content

import (
	"os"

	"github.com/kivane/kivo/internal/volume"
)

var (
	// PageSize is that of the kernel's page cache.
	PageSize = uint64(os.Getpagesize())
	// WholeFile includes every page of the largest file.
	WholeFile = Range{0, volume.MaxFileSize}.RoundToPages()
)

// Range is the bytes [Start, End) of a file.
type Range struct {
	Start, End uint64
}

// NewRange returns the size bytes at offset.
func NewRange(offset uint64, size int) Range { return Range{offset, offset + uint64(size)} }

// IsEmpty also holds if Start exceeds End.
func (bytes Range) IsEmpty() bool { return bytes.Start >= bytes.End }

// Overlaps reports whether a byte is in both ranges.
func (bytes Range) Overlaps(other Range) bool {
	return max(bytes.Start, other.Start) < min(bytes.End, other.End)
}

// RoundToPages returns the pages that bytes touches.
func (bytes Range) RoundToPages() Range {
	return Range{bytes.Start / PageSize * PageSize, (bytes.End + PageSize - 1) / PageSize * PageSize}
}

// GetLastPage returns the last page that bytes touches, which is not empty.
func (bytes Range) GetLastPage() Range {
	return Range{bytes.End - 1, bytes.End}.RoundToPages()
}

// GetCoveredPages returns the pages that lie entirely within bytes.
func (bytes Range) GetCoveredPages() Range {
	return Range{(bytes.Start + PageSize - 1) / PageSize * PageSize, bytes.End / PageSize * PageSize}
}

// ExtendTo returns the smallest range that includes bytes and other, which is not empty.
func (bytes Range) ExtendTo(other Range) Range {
	if bytes.IsEmpty() {
		return other
	}
	return Range{min(bytes.Start, other.Start), max(bytes.End, other.End)}
}

package supervisor

import (
	"cmp"
	"os"
	"slices"
)

// splitFactor is the number of equal parts into which a range is split.
const splitFactor = 16

var pageSize = int64(os.Getpagesize())

// byteRange is [start, end) of a file. Both are multiples of pageSize.
type byteRange struct {
	start, end int64
}

func (whole byteRange) overlaps(other byteRange) bool {
	return other.end > whole.start && other.start < whole.end
}

// split returns smaller ranges that cover whole except for locked. If nothing
// in whole is known to be locked they have equal sizes, or from offset 0 growing ones, because most
// files are far below the largest size. A single page has none.
func (whole byteRange) split(locked []byteRange) (parts []byteRange) {
	slices.SortFunc(locked, func(left, right byteRange) int { return cmp.Compare(left.start, right.start) })
	start := whole.start
	for _, skipped := range locked {
		if !(byteRange{start, whole.end}).overlaps(skipped) {
			continue
		}
		if start < skipped.start {
			parts = append(parts, byteRange{start, skipped.start})
		}
		start = skipped.end
	}
	partSize := whole.end - start
	if start == whole.start {
		if partSize == pageSize {
			return nil
		}
		if start == 0 && partSize > splitFactor*pageSize {
			for end := splitFactor * pageSize; start < whole.end; start, end = end, end*splitFactor {
				parts = append(parts, byteRange{start, min(end, whole.end)})
			}
			return parts
		}
		partSize = roundUpToPage(partSize / splitFactor)
	}
	for ; start < whole.end; start += partSize {
		parts = append(parts, byteRange{start, min(start+partSize, whole.end)})
	}
	return parts
}

func roundUpToPage(offset int64) int64 { return (offset + pageSize - 1) / pageSize * pageSize }

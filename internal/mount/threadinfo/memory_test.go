package threadinfo

import (
	"slices"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestMarkRepeatedPages(t *testing.T) {
	first, second := AddressRange{start: pageSize, end: pageSize + 1}, AddressRange{start: 2 * pageSize, end: 3 * pageSize}
	both, empty := AddressRange{start: first.start, end: second.end}, AddressRange{start: second.start + 1, end: second.start + 1}
	for name, test := range map[string]struct {
		buffers       []AddressRange
		expectedIndex int
	}{
		"distinct_pages":        {[]AddressRange{second, first}, -1},
		"consecutive_segments":  {[]AddressRange{first, first, both, second}, -1},
		"empty_segment_between": {[]AddressRange{first, empty, first}, -1},
		"another_page_between":  {[]AddressRange{first, second, first}, 2},
		"start_of_long_segment": {[]AddressRange{both, first}, 1},
	} {
		markRepeatedPages(test.buffers)
		index := slices.IndexFunc(test.buffers, func(buffer AddressRange) bool { return buffer.hasRepeatedPage })
		require.Equal(t, test.expectedIndex, index, name)
	}
}

func TestSelectDataFollowsSegmentsAndMappings(t *testing.T) {
	// The first segment is private, the second crosses the start of the mapping, and the reply ends inside the third.
	buffers := []AddressRange{{start: 10, end: 12}, {start: 98, end: 103}, {start: 105, end: 109}}
	locateBuffers(buffers)
	mapped, content := intersectArea(&procfs.ProcMap{StartAddr: 100, EndAddr: 200, Offset: 1000}, buffers), []byte("........")
	for _, part := range ClipToFileRange(mapped, 1001, 1009) {
		offset, data := part.SelectData([]byte("abcdefghi"))
		copy(content[offset-1001:], data)
	}
	require.Equal(t, "fg..hi..", string(content))
}

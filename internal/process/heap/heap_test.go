package heap

import (
	"errors"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestGCPercentAllowsTheGarbageWithinItsBounds(t *testing.T) {
	for name, test := range map[string]struct {
		currentPercent        int
		garbageSize, liveSize uint64
		expectedPercent       int
	}{
		"idle":                  {100, 1 << 20, 100 << 20, 100},
		"busy":                  {100, 500 << 20, 100 << 20, 500},
		"small change":          {500, 550 << 20, 100 << 20, 500},
		"live heap has grown":   {500, 500 << 20, 250 << 20, 200},
		"large live heap":       {110, 500 << 20, 1 << 30, 100},
		"before any collection": {100, 500 << 20, 0, maxGCPercent},
	} {
		require.Equal(t, test.expectedPercent, chooseGCPercent(test.currentPercent, test.garbageSize, test.liveSize), name)
	}
}

func TestOnlyWhollyResidentRangesAreCollapsed(t *testing.T) {
	const rangeCount = 4
	mapping, err := unix.Mmap(-1, 0, (rangeCount+1)*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	_ = unix.Madvise(mapping, unix.MADV_NOHUGEPAGE) // A kernel without huge pages refuses it.
	aligned := alignToHugePage(mapping)
	start := uintptr(unsafe.Pointer(&aligned[0]))
	// Range 0 and range 2 are resident, range 1 lacks its last page, and range 3 is untouched.
	for index := 0; index < 3*hugePageSize; index += os.Getpagesize() {
		if index != 2*hugePageSize-os.Getpagesize() {
			aligned[index] = 1
		}
	}
	addresses, err := listCollapsibleRanges(start, start+rangeCount*hugePageSize)
	if errors.Is(err, unix.ENOTTY) {
		t.Skip("the kernel lacks PAGEMAP_SCAN")
	}
	require.NoError(t, err)
	require.Equal(t, []uintptr{start, start + 2*hugePageSize}, addresses)
}

package heap

import (
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are PAGEMAP_SCAN and its categories of pages, from linux/fs.h.
const (
	pageMapScanRequest                    = 0xc0606610
	pageIsPresent, pageIsZero, pageIsHuge = 1 << 3, 1 << 5, 1 << 6
)

// pageScan is struct pm_scan_arg.
type pageScan struct {
	size, flags, start, end, walkEnd                                  uint64
	regions, regionCount, maxPageCount                                uint64
	invertedCategories, requiredCategories, anyCategories, returnMask uint64
}

// pageRegion is struct page_region.
type pageRegion struct{ start, end, _ uint64 }

// listCollapsibleRanges returns the addresses of the aligned ranges of hugePageSize in [start, end) that consist of resident small pages.
// Collapsing only those adds no memory, and leaves alone what the runtime has returned to the kernel. It fails with ENOTTY before Linux 6.7.
func listCollapsibleRanges(start, end uintptr) (addresses []uintptr, _ error) {
	pageMap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return nil, err
	}
	defer pageMap.Close()
	var pinner runtime.Pinner
	defer pinner.Unpin()
	regions := new([256]pageRegion)
	pinner.Pin(regions)
	for scanStart := uint64(start); scanStart < uint64(end); {
		scan := pageScan{
			size: uint64(unsafe.Sizeof(pageScan{})), start: scanStart, end: uint64(end),
			regions: uint64(uintptr(unsafe.Pointer(regions))), regionCount: uint64(len(regions)),
			invertedCategories: pageIsZero | pageIsHuge, requiredCategories: pageIsPresent | pageIsZero | pageIsHuge, returnMask: pageIsPresent,
		}
		count, _, errno := unix.Syscall(unix.SYS_IOCTL, pageMap.Fd(), pageMapScanRequest, uintptr(unsafe.Pointer(&scan)))
		if errno != 0 {
			return nil, errno
		}
		for _, region := range regions[:count] {
			for address := (region.start + hugePageSize - 1) &^ (hugePageSize - 1); address+hugePageSize <= region.end; address += hugePageSize {
				addresses = append(addresses, uintptr(address))
			}
		}
		scanStart = scan.walkEnd
	}
	return addresses, nil
}

package threadinfo

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// maxVectorCount is UIO_MAXIOV.
	maxVectorCount = 1024
	// maxPageTableScanSize bounds the bytes of a call whose page table entries are cheaper to read than the list of mappings.
	maxPageTableScanSize = 4 << 20
	// pagePresentBit and pageFileBit are bits of an entry of /proc/PID/pagemap.
	pagePresentBit, pageFileBit = 1 << 63, 1 << 61
)

// readCalls holds the native calls that read from a descriptor into buffers.
var readCalls = []int{unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2}

var pageSize = uint64(os.Getpagesize())

// AddressRange is [start, end) of a thread's address space.
type AddressRange struct {
	start, end uint64
	// device and fileOffset locate start in a mapped file. Only ListMappedBuffers sets them.
	device, fileOffset uint64
}

// GetFileRange returns the offsets that are mapped at addresses.
func (addresses AddressRange) GetFileRange() (start, end uint64) {
	return addresses.fileOffset, addresses.fileOffset + addresses.end - addresses.start
}

func (addresses AddressRange) isEmpty() bool { return addresses.start >= addresses.end }

// listBuffers returns the addresses that a thread reads or writes, or nil if they are unknown.
func (call SystemCall) listBuffers(threadID uint32) (buffers []AddressRange) {
	address, count := call.Arguments[1], call.Arguments[2]
	if call.IsKnown && slices.Contains([]int{unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_WRITE, unix.SYS_PWRITE64}, call.Number) {
		return []AddressRange{{start: address, end: address + count}}
	}
	if !call.IsKnown || count == 0 || count > maxVectorCount ||
		!slices.Contains([]int{unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2}, call.Number) {
		return nil
	}
	vectors := make([]unix.RemoteIovec, count)
	local := unix.Iovec{Base: (*byte)(unsafe.Pointer(&vectors[0]))}
	local.SetLen(len(vectors) * unix.SizeofIovec)
	if _, err := unix.ProcessVMReadv(int(threadID), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: int(local.Len)}}, 0); err != nil {
		return nil
	}
	for _, vector := range vectors {
		buffers = append(buffers, AddressRange{start: uint64(vector.Base), end: uint64(vector.Base) + uint64(vector.Len)})
	}
	return buffers
}

// GetWriteSize returns the number of bytes in a thread's call, or 0 if that is unknown.
func (call SystemCall) GetWriteSize(threadID uint32) uint64 {
	// The limit is MAX_RW_COUNT.
	return min(sumSizes(call.listBuffers(threadID)), math.MaxInt32&^(pageSize-1))
}

func sumSizes(buffers []AddressRange) (size uint64) {
	for _, buffer := range buffers {
		size += buffer.end - buffer.start
	}
	return size
}

func openThread(threadID uint32) (procfs.Proc, error) {
	proc, err := openProc()
	if err != nil || !isProcOwn() {
		return procfs.Proc{}, os.ErrNotExist
	}
	return proc.Proc(int(threadID))
}

// ListMappedBuffers returns the parts of a thread's buffers that /proc shows in shared writable mappings, by mapped inode.
// isComplete is false if there may be others.
func ListMappedBuffers(threadID uint32) (mapped map[uint64][]AddressRange, isComplete bool) {
	if threadID == 0 {
		return nil, false
	}
	return ReadSystemCall(threadID).listMappedBuffers(threadID)
}

func (call SystemCall) listMappedBuffers(threadID uint32) (mapped map[uint64][]AddressRange, isComplete bool) {
	buffers := call.listBuffers(threadID)
	isAnonymous := func(entry uint64) bool { return entry&(pagePresentBit|pageFileBit) == pagePresentBit }
	if buffers != nil && sumSizes(buffers) <= maxPageTableScanSize && matchAllPages(threadID, buffers, maxPageTableScanSize, isAnonymous) {
		return nil, true
	}
	thread, err := openThread(threadID)
	if err != nil {
		return nil, false
	}
	areas, err := thread.ProcMaps()
	areas = slices.DeleteFunc(areas, func(area *procfs.ProcMap) bool { return !area.Perms.Shared || !area.Perms.Write })
	if len(areas) == 0 {
		return nil, err == nil
	}
	mapped = make(map[uint64][]AddressRange)
	for _, area := range areas {
		for _, buffer := range buffers {
			start, end := max(buffer.start, uint64(area.StartAddr)), min(buffer.end, uint64(area.EndAddr))
			if start < end {
				mapped[area.Inode] = append(mapped[area.Inode], AddressRange{start, end, area.Dev, uint64(area.Offset) + start - uint64(area.StartAddr)})
			}
		}
	}
	return mapped, buffers != nil
}

// HasAbsentPage reports whether the page table of a thread lacks any of the first size bytes of buffers. Later ones are not pinned yet.
func HasAbsentPage(threadID uint32, buffers []AddressRange, size uint32) bool {
	return len(buffers) > 0 && !matchAllPages(threadID, buffers, uint64(size), func(entry uint64) bool { return entry&pagePresentBit != 0 })
}

// matchAllPages reports whether isMatch accepts the page table entry of each of the first remainingSize bytes of buffers.
func matchAllPages(threadID uint32, buffers []AddressRange, remainingSize uint64, isMatch func(entry uint64) bool) bool {
	const entrySize = 8
	table, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", threadID))
	if err != nil {
		return false
	}
	defer table.Close()
	for _, buffer := range buffers {
		if buffer.end = min(buffer.end, buffer.start+remainingSize); buffer.isEmpty() {
			continue
		}
		remainingSize -= buffer.end - buffer.start
		firstPage, endPage := buffer.start/pageSize, (buffer.end+pageSize-1)/pageSize
		entries := make([]byte, (endPage-firstPage)*entrySize)
		_, _ = table.ReadAt(entries, int64(firstPage*entrySize)) // An unread entry counts as absent.
		for entry := range slices.Chunk(entries, entrySize) {
			if !isMatch(binary.NativeEndian.Uint64(entry)) {
				return false
			}
		}
	}
	return true
}

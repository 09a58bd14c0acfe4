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

// maxVectorCount is UIO_MAXIOV.
const maxVectorCount = 1024

var pageSize = uint64(os.Getpagesize())

// AddressRange is [start, end) of a thread's address space.
type AddressRange struct {
	start, end uint64
}

func (addresses AddressRange) isEmpty() bool { return addresses.start >= addresses.end }

// listBuffers returns the addresses that a thread reads or writes, or nil if they are unknown.
func (call SystemCall) listBuffers(threadID uint32) (buffers []AddressRange) {
	address, count := call.Arguments[1], call.Arguments[2]
	if call.IsKnown && slices.Contains([]int{unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_WRITE, unix.SYS_PWRITE64}, call.Number) {
		return []AddressRange{{address, address + count}}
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
		buffers = append(buffers, AddressRange{uint64(vector.Base), uint64(vector.Base) + uint64(vector.Len)})
	}
	return buffers
}

// GetWriteSize returns the number of bytes in a thread's call, or 0 if that is unknown.
func (call SystemCall) GetWriteSize(threadID uint32) (size uint64) {
	for _, buffer := range call.listBuffers(threadID) {
		size += buffer.end - buffer.start
	}
	// The limit is MAX_RW_COUNT.
	return min(size, math.MaxInt32&^(pageSize-1))
}

// ListMappedBuffers returns the parts of a thread's buffers that /proc shows in shared writable mappings, by mapped inode.
// isComplete is false if there may be others.
func ListMappedBuffers(threadID uint32) (mapped map[uint64][]AddressRange, isComplete bool) {
	proc, err := openProc()
	if err != nil || !isProcOwn() {
		return nil, false
	}
	thread, err := proc.Proc(int(threadID))
	if err != nil {
		return nil, false
	}
	areas, err := thread.ProcMaps()
	areas = slices.DeleteFunc(areas, func(area *procfs.ProcMap) bool { return !area.Perms.Shared || !area.Perms.Write })
	if len(areas) == 0 {
		return nil, err == nil
	}
	buffers := ReadSystemCall(threadID).listBuffers(threadID)
	mapped = make(map[uint64][]AddressRange)
	for _, area := range areas {
		inode := area.Inode
		for _, buffer := range buffers {
			if part := (AddressRange{max(buffer.start, uint64(area.StartAddr)), min(buffer.end, uint64(area.EndAddr))}); !part.isEmpty() {
				mapped[inode] = append(mapped[inode], part)
			}
		}
	}
	return mapped, buffers != nil
}

// HasAbsentPage reports whether the page table of a thread lacks any of the first size bytes of buffers. Later ones are not pinned yet.
func HasAbsentPage(threadID uint32, buffers []AddressRange, size uint32) bool {
	const entrySize, presentBit = 8, 1 << 63
	table, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", threadID))
	if err != nil {
		return len(buffers) > 0
	}
	defer table.Close()
	remainingSize := uint64(size)
	for _, buffer := range buffers {
		if buffer.end = min(buffer.end, buffer.start+remainingSize); buffer.isEmpty() {
			break
		}
		remainingSize -= buffer.end - buffer.start
		pages := AddressRange{buffer.start / pageSize * pageSize, (buffer.end + pageSize - 1) / pageSize * pageSize}
		entries := make([]byte, (pages.end-pages.start)/pageSize*entrySize)
		_, _ = table.ReadAt(entries, int64(pages.start/pageSize*entrySize)) // An unread entry counts as absent.
		for entry := range slices.Chunk(entries, entrySize) {
			if binary.NativeEndian.Uint64(entry)&presentBit == 0 {
				return true
			}
		}
	}
	return false
}

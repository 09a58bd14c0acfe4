package threadinfo

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// maxVectorCount is UIO_MAXIOV.
	maxVectorCount = 1024
	// pagePresentBit and pageFileBit are bits of an entry of /proc/PID/pagemap.
	pagePresentBit, pageFileBit = 1 << 63, 1 << 61
)

// readCalls holds the native calls that read from a descriptor into buffers.
var readCalls = []int{unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2}

var pageSize = uint64(os.Getpagesize())

// AddressRange is [start, end) of a thread's address space.
type AddressRange struct {
	start, end uint64
	// device and fileOffset locate start in a mapped file. Only intersectArea sets them.
	device, fileOffset uint64
	// hasRepeatedPage is set by markRepeatedPages.
	hasRepeatedPage bool
}

// GetFileRange returns the offsets that are mapped at addresses.
func (addresses AddressRange) GetFileRange() (start, end uint64) {
	return addresses.fileOffset, addresses.fileOffset + addresses.end - addresses.start
}

// listBuffers returns the addresses that a thread reads or writes, or nil if they are unknown.
func (call SystemCall) listBuffers(threadID uint32) []AddressRange {
	address, count := call.Arguments[1], call.Arguments[2]
	if call.IsKnown && slices.Contains([]int{unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_WRITE, unix.SYS_PWRITE64}, call.Number) {
		return []AddressRange{{start: address, end: address + count}}
	}
	if !call.IsKnown ||
		!slices.Contains([]int{unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2}, call.Number) {
		return nil
	}
	return readVectors(threadID, address, count)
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

// PinnedMappings describes the shared writable mappings that a READ request may have pinned.
type PinnedMappings struct {
	// Buffers holds the pinned addresses by mapped inode.
	Buffers map[uint64][]AddressRange
	// IsComplete is false if there may be others.
	IsComplete bool
	// IsRingRead is set for io_uring, which hides its buffers. Buffers then holds all such mappings of the process.
	IsRingRead bool
}

// ListPinnedMappings inspects the caller of a READ request for size bytes at offset. It takes the lock of that thread's address space.
func ListPinnedMappings(threadID uint32, offset, size uint64) PinnedMappings {
	if threadID == 0 {
		return PinnedMappings{}
	}
	call := ReadSystemCall(threadID)
	buffers := call.listBuffers(threadID)
	if buffers == nil {
		buffers = call.listSubmittedBuffers(threadID, offset, size)
	} else if sumSizes(buffers) > size {
		// The kernel pins the buffers of one request at a time.
		buffers = clipBuffers(buffers, offset-min(offset, call.getReadOffset(threadID)), size)
	}
	if buffers == nil && call.isRingRead(threadID) {
		mapped, isComplete := listMappedBuffers(threadID, []AddressRange{{end: math.MaxUint64}})
		return PinnedMappings{Buffers: mapped, IsComplete: isComplete, IsRingRead: true}
	}
	isAnonymous := func(entry uint64) bool { return entry&(pagePresentBit|pageFileBit) == pagePresentBit }
	if buffers != nil && matchAllPages(threadID, buffers, isAnonymous) {
		return PinnedMappings{IsComplete: true}
	}
	markRepeatedPages(buffers)
	mapped, isComplete := listMappedBuffers(threadID, buffers)
	return PinnedMappings{Buffers: mapped, IsComplete: isComplete}
}

// markRepeatedPages marks each buffer that returns to a page of an earlier one after another page, whose fault can last any time.
func markRepeatedPages(buffers []AddressRange) {
	isPinned, previousPage := map[uint64]bool{}, uint64(0)
	for index, buffer := range buffers {
		for page := buffer.start / pageSize; buffer.start < buffer.end && page <= (buffer.end-1)/pageSize; page++ {
			if isPinned[page] && page != previousPage {
				buffers[index].hasRepeatedPage = true
			}
			isPinned[page], previousPage = true, page
		}
	}
}

// MayHaveDroppedPage reports whether a page that a thread has pinned for buffers may have left its page table since.
// The table shows only the last pin of a repeated page.
func MayHaveDroppedPage(threadID uint32, buffers []AddressRange) bool {
	return slices.ContainsFunc(buffers, func(buffer AddressRange) bool { return buffer.hasRepeatedPage }) || HasAbsentPage(threadID, buffers)
}

// getReadOffset returns the offset in the file at which a read has begun. The descriptor's position changes only when the call ends.
func (call SystemCall) getReadOffset(threadID uint32) uint64 {
	if call.Number != unix.SYS_READ && call.Number != unix.SYS_READV && int64(call.Arguments[3]) >= 0 {
		return call.Arguments[3]
	}
	descriptor, err := call.readDescriptor(threadID)
	if err != nil {
		return 0
	}
	position, _ := strconv.ParseUint(descriptor.Pos, 10, 64)
	return position
}

// readDescriptor describes the first argument of the call.
func (call SystemCall) readDescriptor(threadID uint32) (*procfs.ProcFDInfo, error) {
	thread, err := openThread(threadID)
	if err != nil {
		return nil, err
	}
	return thread.FDInfo(fmt.Sprint(uint32(call.Arguments[0])))
}

// clipBuffers returns the size bytes of buffers that follow the first skippedSize.
func clipBuffers(buffers []AddressRange, skippedSize, size uint64) (clipped []AddressRange) {
	for _, buffer := range buffers {
		start := min(buffer.start+skippedSize, buffer.end)
		end := min(start+size, buffer.end)
		if skippedSize, size = skippedSize-(start-buffer.start), size-(end-start); start < end {
			clipped = append(clipped, AddressRange{start: start, end: end})
		}
	}
	return clipped
}

func listMappedBuffers(threadID uint32, buffers []AddressRange) (mapped map[uint64][]AddressRange, isComplete bool) {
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
		if parts := intersectArea(area, buffers); len(parts) > 0 {
			mapped[area.Inode] = append(mapped[area.Inode], parts...)
		}
	}
	return mapped, buffers != nil
}

// HasAbsentPage reports whether the page table of a thread lacks a page of buffers. It reports false if /proc does not show that table.
func HasAbsentPage(threadID uint32, buffers []AddressRange) bool {
	return hasPageTables() && !matchAllPages(threadID, buffers, func(entry uint64) bool { return entry&pagePresentBit != 0 })
}

// OwnsPageTable reports whether MayHaveDroppedPage misses no drop, because no other thread can have mapped the page again.
// The thread's own faults for a read's buffers are write faults, which map no neighboring page.
func OwnsPageTable(threadID uint32) bool {
	return hasPageTables() && ReadStatus(threadID).getField("Threads") == "1"
}

// hasPageTables reports whether the kernel has CONFIG_PROC_PAGE_MONITOR.
var hasPageTables = sync.OnceValue(func() bool { return unix.Access("/proc/self/pagemap", unix.F_OK) == nil })

// matchAllPages reports whether isMatch accepts the page table entry of each page of buffers.
func matchAllPages(threadID uint32, buffers []AddressRange, isMatch func(entry uint64) bool) bool {
	const entrySize = 8
	table, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", threadID))
	if err != nil {
		return false
	}
	defer table.Close()
	for _, buffer := range buffers {
		if buffer.start == buffer.end {
			continue
		}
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

// HasReadableBuffers reports whether the kernel can read all buffers of a thread's call. It takes the lock of the thread's address space.
func (call SystemCall) HasReadableBuffers(threadID uint32) bool {
	thread, err := openThread(threadID)
	if err != nil {
		return false
	}
	areas, _ := thread.ProcMaps() // Without them no byte counts as readable.
	buffers := call.listBuffers(threadID)
	var anonymous, fileBacked []AddressRange
	for _, area := range areas {
		if parts := intersectArea(area, buffers); area.Perms.Read && area.Inode == 0 {
			anonymous = append(anonymous, parts...)
		} else if area.Perms.Read {
			fileBacked = append(fileBacked, parts...)
		}
	}
	// An absent page of a file can lie beyond its end.
	return sumSizes(anonymous)+sumSizes(fileBacked) == sumSizes(buffers) && !HasAbsentPage(threadID, fileBacked)
}

// intersectArea returns the parts of buffers that lie in area.
func intersectArea(area *procfs.ProcMap, buffers []AddressRange) (parts []AddressRange) {
	for _, buffer := range buffers {
		if start, end := max(buffer.start, uint64(area.StartAddr)), min(buffer.end, uint64(area.EndAddr)); start < end {
			fileOffset := uint64(area.Offset) + start - uint64(area.StartAddr)
			parts = append(parts, AddressRange{start, end, area.Dev, fileOffset, buffer.hasRepeatedPage})
		}
	}
	return parts
}

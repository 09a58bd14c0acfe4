package threadinfo

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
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

// compatRead and compatPread are read and pread64 of 32-bit programs. The native calls with these numbers read no file.
const compatRead, compatPread = 3, 180

// compatReadCalls holds them, readv, preadv, preadv2 and io_submit of 32-bit programs, by architecture.
var compatReadCalls = map[string][]int{
	"amd64": {compatRead, compatPread, 145, 333, 378, 248},
	"arm64": {compatRead, compatPread, 145, 361, 392, 246},
}

var pageSize = uint64(os.Getpagesize())

// AddressRange is [start, end) of a thread's address space.
type AddressRange struct {
	start, end uint64
	// device and fileOffset locate start in a mapped file. Only intersectArea sets them.
	device, fileOffset uint64
	// dataOffset locates start in the data of a READ. Only locateBuffers and the functions that clip its result set it.
	dataOffset uint64
	// hasRepeatedPage is set by markRepeatedPages.
	hasRepeatedPage bool
}

// ClipToFileRange returns the parts of mapped buffers that hold the offsets [start, end) of their file.
func ClipToFileRange(buffers []AddressRange, start, end uint64) (parts []AddressRange) {
	for _, buffer := range buffers {
		if first, last := max(start, buffer.fileOffset), min(end, buffer.fileOffset+buffer.end-buffer.start); first < last {
			address := buffer.start + first - buffer.fileOffset
			parts = append(parts, AddressRange{address, address + last - first, buffer.device, first, buffer.dataOffset + address - buffer.start, buffer.hasRepeatedPage})
		}
	}
	return parts
}

// SelectData returns the part of a reply's data that belongs at mapped addresses, and its offset in their file.
func (addresses AddressRange) SelectData(data []byte) (fileOffset uint64, _ []byte) {
	data = data[min(addresses.dataOffset, uint64(len(data))):]
	return addresses.fileOffset, data[:min(addresses.end-addresses.start, uint64(len(data)))]
}

// locateBuffers sets the dataOffset of buffers that a reply fills in order.
func locateBuffers(buffers []AddressRange) {
	for index := 1; index < len(buffers); index++ {
		buffers[index].dataOffset = buffers[index-1].dataOffset + sumSizes(buffers[index-1:index])
	}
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
	// IsExact is false if the call hides its buffers. Buffers then holds all such mappings of the process.
	IsExact bool
	// IsAmbiguous is set if the buffers of several submitted reads fit the request.
	IsAmbiguous bool
	// IsRingRead is set for io_uring, which always hides them.
	IsRingRead bool
}

// ListPinnedMappings inspects the caller of a READ request for size bytes at offset. It takes the lock of that thread's address space.
func ListPinnedMappings(threadID uint32, offset, size uint64) PinnedMappings {
	if threadID == 0 {
		return PinnedMappings{}
	}
	call := ReadSystemCall(threadID)
	isRingRead := call.isRingRead(threadID)
	var buffers []AddressRange
	if !isRingRead {
		buffers = call.listPinnedBuffers(threadID, offset, size)
	}
	if buffers == nil && (isRingRead || call.mayPinBuffers()) {
		mapped, isComplete := listMappedBuffers(threadID, []AddressRange{{end: math.MaxUint64}})
		return PinnedMappings{Buffers: mapped, IsComplete: isComplete, IsRingRead: isRingRead}
	}
	isAnonymous := func(entry uint64) bool { return entry&(pagePresentBit|pageFileBit) == pagePresentBit }
	if buffers == nil || matchAllPages(threadID, buffers, isAnonymous) {
		return PinnedMappings{IsComplete: true, IsExact: true}
	}
	markRepeatedPages(buffers)
	locateBuffers(buffers)
	mapped, isComplete := listMappedBuffers(threadID, buffers)
	return PinnedMappings{Buffers: mapped, IsComplete: isComplete, IsExact: true, IsAmbiguous: sumSizes(buffers) != size}
}

// listPinnedBuffers returns the buffers of a call that has sent a READ for size bytes at offset, or nil if they are unknown.
func (call SystemCall) listPinnedBuffers(threadID uint32, offset, size uint64) []AddressRange {
	if call.IsKnown && (call.Number == compatRead || call.Number == compatPread) {
		if call.Arguments[2] > size {
			return nil
		}
		return []AddressRange{{start: call.Arguments[1], end: call.Arguments[1] + call.Arguments[2]}}
	}
	buffers := call.listBuffers(threadID)
	if buffers == nil {
		return call.listSubmittedBuffers(threadID, offset, size)
	}
	if sumSizes(buffers) > size {
		// The kernel pins the buffers of one request at a time.
		return clipBuffers(buffers, offset-min(offset, call.getReadOffset(threadID)), size)
	}
	return buffers
}

// mayPinBuffers reports false for a call that reads into the kernel's own pages, such as sendfile or execve.
// A thread outside any call has the number -1, and sends a READ only for io_uring.
func (call SystemCall) mayPinBuffers() bool {
	return !call.IsKnown || call.Number < 0 || call.Number == unix.SYS_IO_SUBMIT ||
		slices.Contains(readCalls, call.Number) || slices.Contains(compatReadCalls[runtime.GOARCH], call.Number)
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

// MayHaveRemappedPage reports whether the page table of a thread can have another page for buffers than the thread's read has pinned.
// That takes another thread or a repeated page: the faults for a read's buffers are write faults, which map no neighboring page.
func MayHaveRemappedPage(threadID uint32, buffers []AddressRange) bool {
	return slices.ContainsFunc(buffers, func(buffer AddressRange) bool { return buffer.hasRepeatedPage }) || ReadStatus(threadID).getField("Threads") != "1"
}

// IsDirtyingPages reports whether a thread that was in state waits for the lock of a page that its read has filled.
// isKnown is false if it does not sleep uninterruptibly, or its stack is hidden.
func IsDirtyingPages(threadID uint32, state SchedulingState) (isDirtying, isKnown bool) {
	if !state.IsUninterruptible {
		return false, false
	}
	// This is set_page_dirty_lock, or folio_mark_dirty_lock from Linux 6.13.
	stack := ReadStack(threadID)
	return strings.Contains(stack, "_dirty_lock+") && strings.Contains(stack, "fuse_direct"), stack != "" && ReadSchedulingState(threadID).IsUninterruptible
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
	return HasPageTables() && !matchAllPages(threadID, buffers, func(entry uint64) bool { return entry&pagePresentBit != 0 })
}

// HasStacks reports whether /proc shows kernel stacks to the daemon.
var HasStacks = sync.OnceValue(func() bool {
	_, err := os.ReadFile("/proc/self/stack")
	return err == nil
})

// HasPageTables reports whether the kernel has CONFIG_PROC_PAGE_MONITOR.
var HasPageTables = sync.OnceValue(func() bool { return unix.Access("/proc/self/pagemap", unix.F_OK) == nil })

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
			parts = append(parts, AddressRange{start, end, area.Dev, fileOffset, buffer.dataOffset + start - buffer.start, buffer.hasRepeatedPage})
		}
	}
	return parts
}

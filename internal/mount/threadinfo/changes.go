package threadinfo

import (
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// The lists below add the numbers of 32-bit programs: i386 for amd64, and arm for arm64.
// None of those is the number of a native call that causes the same request, and the reverse holds too.

// flaggedWriteCalls holds the numbers of pwritev2.
var flaggedWriteCalls = append(map[string][]int{"amd64": {379}, "arm64": {393}}[runtime.GOARCH], unix.SYS_PWRITEV2)

// plainWriteCalls holds the numbers of the calls that write a file and take no RWF flags.
var plainWriteCalls = append(
	// write, writev, pwrite64, sendfile, sendfile64, splice, pwritev and copy_file_range.
	map[string][]int{"amd64": {4, 146, 181, 187, 239, 313, 334, 377}, "arm64": {4, 146, 181, 187, 239, 340, 362, 391}}[runtime.GOARCH],
	unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITE64, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_PWRITEV, unix.SYS_COPY_FILE_RANGE)

// truncationCalls holds the numbers of ftruncate and ftruncate64, which are equal for i386 and arm.
var truncationCalls = []int{93, 194, unix.SYS_FTRUNCATE}

// GetWriteFlags returns the RWF flags of a call that has caused a WRITE. isIdentified is false if /proc does not show them,
// as for io_submit, io_uring and a thread of the kernel.
func (call SystemCall) GetWriteFlags() (flags uint64, isIdentified bool) {
	if call.IsKnown && slices.Contains(flaggedWriteCalls, call.Number) {
		return call.Arguments[5], true
	}
	return 0, call.IsKnown && slices.Contains(plainWriteCalls, call.Number)
}

// ReadTruncation reports whether a thread that has caused a SETATTR of an open file's size has asked for a truncation.
// isIdentified is false if /proc shows neither its call nor its stack.
func ReadTruncation(threadID uint32) (isTruncation, isIdentified bool) {
	call := ReadSystemCall(threadID)
	if call.IsKnown && slices.Contains(truncationCalls, call.Number) {
		return true, true
	}
	// notify_change calls fuse_setattr through a pointer, so it is never inlined. The rollback of a write bypasses it.
	stack := ReadStack(threadID)
	return strings.Contains(stack, " fuse_setattr+"), call.IsKnown || strings.Contains(stack, " fuse_")
}

// IsOutsideRename reports whether the stack shows that a thread with an unknown call, such as a worker of io_uring, waits in no rename.
func IsOutsideRename(threadID uint32) bool {
	stack := ReadStack(threadID)
	return strings.Contains(stack, " fuse_") && !strings.Contains(stack, "rename")
}

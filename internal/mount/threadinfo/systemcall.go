package threadinfo

import (
	"math"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// renameCalls holds, by architecture, the numbers of renames other than the native renameat and renameat2:
// the native rename if there is one, and rename, renameat and renameat2 of 32-bit programs.
var renameCalls = map[string][]int{"amd64": {82, 38, 302, 353}, "arm64": {38, 329, 382}}

// sleepPollInterval is the time between two checks of whether a thread has gone to sleep.
const sleepPollInterval = 50 * time.Microsecond

// runningContent is /proc/PID/syscall of a thread that does not sleep.
const runningContent = "running\n"

// SystemCall is the call in which a thread waits for a reply.
type SystemCall struct {
	// IsKnown is false if the daemon cannot see or may not trace the thread.
	IsKnown bool
	// isRingWorker is set for a thread that io_uring has started. Its call is not known.
	isRingWorker bool
	Number       int
	Arguments    [6]uint64
}

// ReadSystemCall waits up to 1 s until a thread sleeps, and returns its call.
func ReadSystemCall(threadID uint32) SystemCall {
	return waitForSystemCall(func() (SystemCall, bool) { return PeekSystemCall(threadID) })
}

func waitForSystemCall(peek func() (call SystemCall, isRunning bool)) SystemCall {
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(sleepPollInterval) {
		// The thread may not have gone to sleep yet.
		if call, isRunning := peek(); !isRunning {
			return call
		}
	}
	return SystemCall{}
}

// PeekSystemCall returns the call in which a thread sleeps.
func PeekSystemCall(threadID uint32) (call SystemCall, isRunning bool) {
	content := readThreadFile(threadID, "syscall")
	return ParseSystemCall(content), content == runningContent
}

// ParseSystemCall decodes the content of /proc/PID/syscall.
func ParseSystemCall(text string) (call SystemCall) {
	number, arguments, _ := strings.Cut(text, " ")
	var err error
	call.Number, err = strconv.Atoi(number)
	// A worker of io_uring shows the call that started it, with no stack pointer and no program counter.
	call.isRingWorker = strings.HasSuffix(text, " 0x0 0x0\n")
	call.IsKnown = err == nil && !call.isRingWorker
	for index := range call.Arguments {
		var argument string
		argument, arguments, _ = strings.Cut(arguments, " ")
		call.Arguments[index], _ = strconv.ParseUint(argument, 0, 64) // A thread outside a call has fewer fields.
	}
	return call
}

func (call SystemCall) MayBeRename() bool {
	return !call.IsKnown || call.Number == unix.SYS_RENAMEAT || call.Number == unix.SYS_RENAMEAT2 || slices.Contains(renameCalls[runtime.GOARCH], call.Number)
}

// MayBeLink reports whether the call is unknown, or a native link or linkat.
func (call SystemCall) MayBeLink() bool {
	const amd64Link = 86
	return !call.IsKnown || call.Number == unix.SYS_LINKAT || runtime.GOARCH == "amd64" && call.Number == amd64Link
}

// IsNoReplaceRename reports whether the call is known to be a native renameat2 with RENAME_NOREPLACE.
func (call SystemCall) IsNoReplaceRename() bool {
	return call.IsKnown && call.Number == unix.SYS_RENAMEAT2 && call.Arguments[4]&unix.RENAME_NOREPLACE != 0
}

// ReadRenameNames returns the last components of the paths of a rename. isRead is false for another call or unreadable memory.
func (call SystemCall) ReadRenameNames(threadID uint32) (source, target string, isRead bool) {
	if !call.IsKnown || !call.MayBeRename() {
		return "", "", false
	}
	paths := call.readPaths(threadID)
	return path.Base(paths[0]), path.Base(paths[1]), paths[0] != "" && paths[1] != ""
}

// readPaths returns the first path of a call by path, and the second of a rename. A path in unreadable memory is "".
func (call SystemCall) readPaths(threadID uint32) (paths [2]string) {
	// The numbers of 32-bit calls collide with native ones, so the first argument tells rename from renameat: page 0 is never mapped.
	addresses := [2]uint64{call.Arguments[0], call.Arguments[1]}
	if first := call.Arguments[0]; first < pageSize || int64(first) == unix.AT_FDCWD || first == unix.AT_FDCWD&math.MaxUint32 {
		addresses = [2]uint64{call.Arguments[1], call.Arguments[3]}
	}
	if paths[0] = readPath(threadID, addresses[0]); call.MayBeRename() {
		paths[1] = readPath(threadID, addresses[1])
	}
	return paths
}

func readPath(threadID uint32, address uint64) string {
	buffer := make([]byte, unix.PathMax)
	local := unix.Iovec{Base: &buffer[0]}
	local.SetLen(len(buffer))
	size, err := unix.ProcessVMReadv(int(threadID), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(buffer)}}, 0)
	if err != nil {
		return ""
	}
	text, _, isTerminated := strings.Cut(string(buffer[:size]), "\x00")
	if !isTerminated {
		return ""
	}
	return text
}

// PathCall is a system call with its paths. The kernel's retry after ESTALE changes none of it. The zero value is an unknown call.
type PathCall struct {
	SystemCall
	// Paths has the first path, and the second of a rename. An unreadable one is "".
	Paths [2]string
}

// ReadPathCall adds the paths in the memory of threadID to call.
func (call SystemCall) ReadPathCall(threadID uint32) PathCall {
	if !call.IsKnown {
		return PathCall{}
	}
	return PathCall{call, call.readPaths(threadID)}
}

// IsDistinctFrom reports whether two observations of one thread are known to be of different calls.
func (call PathCall) IsDistinctFrom(other PathCall) bool {
	isDistinctPath := func(index int) bool {
		return call.Paths[index] != "" && other.Paths[index] != "" && call.Paths[index] != other.Paths[index]
	}
	return call.IsKnown && other.IsKnown && (call.SystemCall != other.SystemCall || isDistinctPath(0) || isDistinctPath(1))
}

// IsDescriptorChange reports whether the call is known to change attributes through a descriptor.
func (call SystemCall) IsDescriptorChange() bool {
	return call.IsKnown && (call.Number == unix.SYS_FCHMOD || call.Number == unix.SYS_FCHOWN || call.Number == unix.SYS_UTIMENSAT && call.Arguments[1] == 0)
}

// IsChown reports whether the call is known to be a native chown, fchown, lchown or fchownat.
func (call SystemCall) IsChown() bool {
	const amd64Chown, amd64Lchown = 92, 94
	isLegacy := runtime.GOARCH == "amd64" && (call.Number == amd64Chown || call.Number == amd64Lchown)
	return call.IsKnown && (isLegacy || call.Number == unix.SYS_FCHOWN || call.Number == unix.SYS_FCHOWNAT)
}

func (call SystemCall) IsXattrRemoval() bool {
	return call.IsKnown && slices.Contains([]int{unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR, unix.SYS_FREMOVEXATTR}, call.Number)
}

// MayBeRead reports whether the call is unknown, or one that copies from a file.
func (call SystemCall) MayBeRead() bool {
	return !call.IsKnown || slices.Contains([]int{
		unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE,
	}, call.Number)
}

// isRingRead reports whether io_uring has sent the thread's READ. It starts a linked or repeated read at the end of any call.
func (call SystemCall) isRingRead(threadID uint32) bool {
	return call.isRingWorker || call.IsKnown && call.Number == unix.SYS_IO_URING_ENTER || strings.Contains(ReadStack(threadID), " io_read+")
}

// IsCreateOrRename reports whether the call is known to be a rename, or to satisfy IsCreate.
func (call SystemCall) IsCreateOrRename() bool {
	return call.IsCreate() || call.IsKnown && call.MayBeRename()
}

// IsCreate reports whether the call is known to be an openat with O_CREAT.
func (call SystemCall) IsCreate() bool {
	return call.IsKnown && call.Number == unix.SYS_OPENAT && call.Arguments[2]&unix.O_CREAT != 0
}

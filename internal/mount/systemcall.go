package mount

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

// systemCall is the call in which a thread waits for a reply.
type systemCall struct {
	// isKnown is false if the daemon cannot see or may not trace the thread.
	isKnown   bool
	number    int
	arguments [6]uint64
}

func readSystemCall(threadID uint32) systemCall {
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(firstRetryDelay) {
		// The thread may not have gone to sleep yet.
		if call, isRunning := peekSystemCall(threadID); !isRunning {
			return call
		}
	}
	return systemCall{}
}

// peekSystemCall returns the call in which a thread sleeps.
func peekSystemCall(threadID uint32) (call systemCall, isRunning bool) {
	content := readThreadFile(threadID, "syscall")
	return parseSystemCall(content), content == "running\n"
}

func parseSystemCall(text string) (call systemCall) {
	number, arguments, _ := strings.Cut(text, " ")
	var err error
	call.number, err = strconv.Atoi(number)
	// A worker of io_uring shows the call that started it, with no stack pointer and no program counter.
	call.isKnown = err == nil && !strings.HasSuffix(text, " 0x0 0x0\n")
	for index := range call.arguments {
		var argument string
		argument, arguments, _ = strings.Cut(arguments, " ")
		call.arguments[index], _ = strconv.ParseUint(argument, 0, 64) // A thread outside a call has fewer fields.
	}
	return call
}

func (call systemCall) mayBeRename() bool {
	return !call.isKnown || call.number == unix.SYS_RENAMEAT || call.number == unix.SYS_RENAMEAT2 || slices.Contains(renameCalls[runtime.GOARCH], call.number)
}

// readRenameNames returns the last components of the paths of a rename. isRead is false for another call or unreadable memory.
func (call systemCall) readRenameNames(threadID uint32) (source, target string, isRead bool) {
	if !call.isKnown || !call.mayBeRename() {
		return "", "", false
	}
	// The numbers of 32-bit calls collide with native ones, so the first argument tells rename from renameat: page 0 is never mapped.
	addresses := [2]uint64{call.arguments[0], call.arguments[1]}
	if first := call.arguments[0]; first < pageSize || int64(first) == unix.AT_FDCWD || first == unix.AT_FDCWD&math.MaxUint32 {
		addresses = [2]uint64{call.arguments[1], call.arguments[3]}
	}
	var names [2]string
	for index, address := range addresses {
		buffer := make([]byte, unix.PathMax)
		local := unix.Iovec{Base: &buffer[0]}
		local.SetLen(len(buffer))
		size, err := unix.ProcessVMReadv(int(threadID), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(buffer)}}, 0)
		if err != nil {
			return "", "", false
		}
		text, _, isTerminated := strings.Cut(string(buffer[:size]), "\x00")
		if !isTerminated {
			return "", "", false
		}
		names[index] = path.Base(text)
	}
	return names[0], names[1], true
}

// isDescriptorChange reports whether the call is known to change attributes through a descriptor.
func (call systemCall) isDescriptorChange() bool {
	return call.isKnown && (call.number == unix.SYS_FCHMOD || call.number == unix.SYS_FCHOWN || call.number == unix.SYS_UTIMENSAT && call.arguments[1] == 0)
}

// isChown reports whether the call is known to be a native chown, fchown, lchown or fchownat.
func (call systemCall) isChown() bool {
	const amd64Chown, amd64Lchown = 92, 94
	isLegacy := runtime.GOARCH == "amd64" && (call.number == amd64Chown || call.number == amd64Lchown)
	return call.isKnown && (isLegacy || call.number == unix.SYS_FCHOWN || call.number == unix.SYS_FCHOWNAT)
}

func (call systemCall) isXattrRemoval() bool {
	return call.isKnown && slices.Contains([]int{unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR, unix.SYS_FREMOVEXATTR}, call.number)
}

// mayBeRead reports whether the call is unknown, or one that copies from a file.
func (call systemCall) mayBeRead() bool {
	return !call.isKnown || slices.Contains([]int{
		unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE,
	}, call.number)
}

// isCreate reports whether the call is known to be an openat with O_CREAT.
func (call systemCall) isCreate() bool {
	return call.isKnown && call.number == unix.SYS_OPENAT && call.arguments[2]&unix.O_CREAT != 0
}

package threadinfo

import (
	"runtime"
	"slices"

	"golang.org/x/sys/unix"
)

// statCalls holds, by architecture, the numbers of the calls other than the native fstat and statx that return attributes: the native
// stat, lstat and newfstatat, and then stat, lstat, fstat, their 64-bit forms, fstatat64 and statx of 32-bit programs.
var statCalls = map[string][]int{
	"amd64": {4, 6, 262, 106, 107, 108, 195, 196, 197, 300, 383},
	"arm64": {79, 106, 107, 108, 195, 196, 197, 327, 397},
}

// MayBeStat reports whether the call is unknown, or one that returns the attributes of a file.
func (call SystemCall) MayBeStat() bool {
	return !call.IsKnown || call.Number == unix.SYS_FSTAT || call.Number == unix.SYS_STATX || slices.Contains(statCalls[runtime.GOARCH], call.Number)
}

// isReadOnlyWalk reports whether the call is known to be a native one that takes a path and changes nothing.
func (call SystemCall) isReadOnlyWalk() bool {
	const changeFlags = unix.O_ACCMODE | unix.O_CREAT | unix.O_TRUNC
	return call.IsKnown && (call.Number == unix.SYS_OPENAT && call.Arguments[2]&changeFlags == 0 ||
		slices.Contains([]int{unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_FACCESSAT2}, call.Number))
}

package compare

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// kind is the system call of a step.
type kind string

// Calls that take a descriptor.
const (
	callWrite     kind = "write"
	callPwrite    kind = "pwrite"
	callFtruncate kind = "ftruncate"
	callFallocate kind = "fallocate"
	callFchmod    kind = "fchmod"
	callFchown    kind = "fchown"
	callFutimens  kind = "futimens"
	callFsetxattr kind = "fsetxattr"
	callFlock     kind = "flock"
	callLockRange kind = "fcntl-ofd-setlk"
	callFsync     kind = "fsync"
	callClose     kind = "close"
	callPread     kind = "pread"
	callFstat     kind = "fstat"
)

// Calls that take a path.
const (
	callOpen        kind = "open"
	callTruncate    kind = "truncate"
	callChmod       kind = "chmod"
	callChown       kind = "chown"
	callUtimens     kind = "utimens"
	callSetxattr    kind = "setxattr"
	callRemovexattr kind = "removexattr"
	callRename      kind = "rename"
	callLink        kind = "link"
	callUnlink      kind = "unlink"
	callMkdir       kind = "mkdir"
	callRmdir       kind = "rmdir"
	callStat        kind = "stat"
	callGetxattrs   kind = "getxattrs"
	callReadFile    kind = "read-file"
	callList        kind = "list"
	// callWalk describes the whole tree.
	callWalk kind = "walk"
)

func (k kind) isAnyOf(kinds ...kind) bool { return slices.Contains(kinds, k) }

// step is one call. A step whose descriptor is not open is skipped, so every subsequence of a program is a program.
type step struct {
	kind kind
	// mount indexes the mounts. A descriptor is used only on the mount that opened it.
	mount int
	// user is the caller's user and group ID. 0 keeps the IDs of the process.
	user int
	// descriptor numbers the open calls of a program from 1.
	descriptor    int
	path, newPath string
	// flags are those of open, fallocate, renameat2, setxattr or flock, or the type of a range lock.
	flags        int
	mode         uint32
	owner, group int
	offset, size int64
	// value is an mtime in seconds, or the seed of the data. Data of the value 0 is uniform.
	value int64
	// name is that of an extended attribute, or of the method of a read.
	name string
}

// program is a sequence of steps in a new directory, which the mount homeMount creates.
type program struct {
	homeMount int
	steps     []step
}

var openFlagNames = []struct {
	flag int
	name string
}{{unix.O_CREAT, "O_CREAT"}, {unix.O_EXCL, "O_EXCL"}, {unix.O_TRUNC, "O_TRUNC"}, {unix.O_APPEND, "O_APPEND"}, {unix.O_DSYNC, "O_DSYNC"}}

func formatOpenFlags(flags int) string {
	names := []string{[]string{"O_RDONLY", "O_WRONLY", "O_RDWR"}[flags&unix.O_ACCMODE]}
	for _, entry := range openFlagNames {
		if flags&entry.flag != 0 {
			names = append(names, entry.name)
		}
	}
	return strings.Join(names, "|")
}

func (s step) String() string {
	target := s.path
	if target == "" {
		target = fmt.Sprint("fd", s.descriptor)
	}
	var arguments string
	switch s.kind {
	case callOpen:
		return fmt.Sprintf("fd%d = open(%s, %s, %#o)", s.descriptor, s.path, formatOpenFlags(s.flags), s.mode)
	case callWrite:
		arguments = fmt.Sprintf("size=%d, data=%d", s.size, s.value)
	case callPwrite:
		arguments = fmt.Sprintf("size=%d, data=%d, offset=%d", s.size, s.value, s.offset)
	case callFallocate:
		arguments = fmt.Sprintf("mode=%#x, offset=%d, size=%d", s.flags, s.offset, s.size)
	case callTruncate, callFtruncate:
		arguments = fmt.Sprint(s.size)
	case callChmod, callFchmod, callMkdir:
		arguments = fmt.Sprintf("%#o", s.mode)
	case callChown, callFchown:
		arguments = fmt.Sprintf("%d, %d", s.owner, s.group)
	case callUtimens, callFutimens:
		arguments = fmt.Sprint("mtime=", s.value)
	case callSetxattr, callFsetxattr:
		arguments = fmt.Sprintf("%s, %d, %s", s.name, s.value, map[int]string{0: "0", unix.XATTR_CREATE: "XATTR_CREATE", unix.XATTR_REPLACE: "XATTR_REPLACE"}[s.flags])
	case callRemovexattr, callPread, callReadFile:
		arguments = s.name
	case callRename, callLink:
		arguments = s.newPath + map[int]string{unix.RENAME_NOREPLACE: ", RENAME_NOREPLACE", unix.RENAME_EXCHANGE: ", RENAME_EXCHANGE"}[s.flags]
	case callFlock:
		arguments = map[int]string{unix.LOCK_SH: "LOCK_SH", unix.LOCK_EX: "LOCK_EX", unix.LOCK_UN: "LOCK_UN"}[s.flags] + "|LOCK_NB"
	case callLockRange:
		arguments = fmt.Sprintf("%s, start=%d, length=%d", map[int]string{unix.F_RDLCK: "F_RDLCK", unix.F_WRLCK: "F_WRLCK", unix.F_UNLCK: "F_UNLCK"}[s.flags], s.offset, s.size)
	default:
		return fmt.Sprintf("%s(%s)", s.kind, target)
	}
	return fmt.Sprintf("%s(%s, %s)", s.kind, target, arguments)
}

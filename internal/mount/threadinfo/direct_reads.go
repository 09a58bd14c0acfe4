package threadinfo

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ListThreads returns the threads of the processes to which threadIDs belong. It skips those of threadIDs that have exited.
func ListThreads(threadIDs []uint32) (threads []uint32) {
	proc, err := openProc()
	if err != nil || !isProcOwn() {
		return nil
	}
	isListed := make(map[uint32]bool)
	for _, threadID := range threadIDs {
		if isListed[threadID] {
			continue
		}
		siblings, _ := proc.AllThreads(int(threadID))
		for _, sibling := range siblings {
			isListed[uint32(sibling.PID)] = true
			threads = append(threads, uint32(sibling.PID))
		}
	}
	return threads
}

// IsInForeignDirectRead reports whether a thread sleeps in a direct read into a shared mapping of inode,
// from another file system than that of inode. Only a direct read pins its buffer.
func IsInForeignDirectRead(threadID uint32, inode uint64) bool {
	call, _ := PeekSystemCall(threadID)
	if !call.IsKnown || !slices.Contains(readCalls, call.Number) {
		return false
	}
	thread, err := openThread(threadID)
	if err != nil {
		return false
	}
	source, err := thread.FDInfo(fmt.Sprint(uint32(call.Arguments[0])))
	if err != nil {
		return false
	}
	// FOPEN_DIRECT_IO of another FUSE file system is no flag of the descriptor.
	if flags, _ := strconv.ParseUint(source.Flags, 8, 32); flags&unix.O_DIRECT == 0 && !strings.Contains(ReadStack(threadID), "fuse_direct") {
		return false
	}
	mapped, _ := call.listMappedBuffers(threadID)
	return len(mapped[inode]) > 0 && !isMountOfDevice(thread, source.MntID, mapped[inode][0].device)
}

func isMountOfDevice(thread procfs.Proc, mountID string, device uint64) bool {
	mounts, _ := thread.MountInfo()
	return slices.ContainsFunc(mounts, func(mount *procfs.MountInfo) bool {
		return strconv.Itoa(mount.MountID) == mountID && mount.MajorMinorVer == fmt.Sprint(unix.Major(device), ":", unix.Minor(device))
	})
}

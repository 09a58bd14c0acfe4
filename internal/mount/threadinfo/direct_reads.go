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

// DirectRead is a read in progress that has pinned its buffers, which only a direct one does.
type DirectRead struct {
	threadID uint32
	call     SystemCall
	mountID  string
}

// PeekDirectRead returns nil unless a thread sleeps in a direct read. It never waits.
func PeekDirectRead(threadID uint32) *DirectRead {
	call, _ := PeekSystemCall(threadID)
	if !call.IsKnown || !slices.Contains(readCalls, call.Number) {
		return nil
	}
	source, err := call.readDescriptor(threadID)
	if err != nil {
		return nil
	}
	// FOPEN_DIRECT_IO of a FUSE file system is no flag of the descriptor.
	if flags, _ := strconv.ParseUint(source.Flags, 8, 32); flags&unix.O_DIRECT == 0 && !strings.Contains(ReadStack(threadID), "fuse_direct") {
		return nil
	}
	return &DirectRead{threadID, call, source.MntID}
}

// IsForeignTo reports whether the read fills a shared mapping of inode, from another file system than that of inode.
// It takes the lock of the thread's address space.
func (read *DirectRead) IsForeignTo(inode uint64) bool {
	mapped, _ := listMappedBuffers(read.threadID, read.call.listBuffers(read.threadID))
	thread, err := openThread(read.threadID)
	return len(mapped[inode]) > 0 && err == nil && !isMountOfDevice(thread, read.mountID, mapped[inode][0].device)
}

func isMountOfDevice(thread procfs.Proc, mountID string, device uint64) bool {
	mounts, _ := thread.MountInfo()
	return slices.ContainsFunc(mounts, func(mount *procfs.MountInfo) bool {
		return strconv.Itoa(mount.MountID) == mountID && mount.MajorMinorVer == fmt.Sprint(unix.Major(device), ":", unix.Minor(device))
	})
}

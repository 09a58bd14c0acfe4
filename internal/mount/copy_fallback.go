package mount

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
)

// PHP's move_uploaded_file and Python's shutil.move copy a file after any error of its rename, and so would replace
// a saved file by an incomplete one after all. They open the source first. So a process whose rename or link has
// failed with EIO cannot open that file for reading if it is incomplete. Other processes can, or no program could recover its files.

// copyFallbackTime is how long that lasts. It bounds the records, and the effect on callers without a process ID.
const copyFallbackTime = time.Minute

var errCopyRefused = fmt.Errorf("the file has lost writes, and the process has just failed to rename or link it: %w", syscall.EIO)

// linkRefusal is a rename or link that has failed with EIO. inode is 0, which matches any file, if the source is unknown.
type linkRefusal struct {
	process processIdentity
	inode   client.Inode
}

// linkRefusals holds the time of each recent refusal. For a file below a refused directory it is zero until
// the process first opens that file, because the copy of a tree can take any time to reach it. It ends with its process.
type linkRefusals struct {
	mu    sync.Mutex
	times map[linkRefusal]time.Time
}

// processIdentity distinguishes the processes that have had one ID. startTicks is 0 if /proc does not show the process.
type processIdentity struct {
	id         uint32
	startTicks uint64
}

// readProcessIdentity falls back to threadID if /proc does not show the thread.
func readProcessIdentity(threadID uint32) processIdentity {
	process := processIdentity{id: threadID}
	if id, err := strconv.ParseUint(readThreadStatus(threadID).getField("Tgid"), 10, 32); err == nil {
		process.id = uint32(id)
	}
	if stat, err := readThreadStat(process.id); err == nil {
		process.startTicks = stat.Starttime
	}
	return process
}

// mayEqual is false only if the processes are known to differ.
func (process processIdentity) mayEqual(other processIdentity) bool {
	return process.id == other.id && (process.startTicks == other.startTicks || process.startTicks == 0 || other.startTicks == 0)
}

// hasExited is false if that is unknown, as for a caller without a process ID.
func (process processIdentity) hasExited() bool {
	return process.id != 0 && errors.Is(syscall.Kill(int(process.id), 0), syscall.ESRCH)
}

// recordRefusal precedes the reply to a rename or link of inode by threadID.
func (refusals *linkRefusals) recordRefusal(threadID uint32, inode client.Inode, err error) {
	files, refusalTime := client.ListIncompleteFiles(err), time.Time{}
	if len(files) == 0 {
		if client.GetErrno(err) != syscall.EIO {
			return
		}
		files, refusalTime = []client.Inode{inode}, time.Now()
	}
	process := readProcessIdentity(threadID)
	refusals.mu.Lock()
	defer refusals.mu.Unlock()
	if refusals.times == nil {
		refusals.times = make(map[linkRefusal]time.Time)
	}
	for refusal := range refusals.times {
		if refusal.process != process && refusal.process.hasExited() {
			delete(refusals.times, refusal)
		}
	}
	for _, file := range files {
		refusals.times[linkRefusal{process, file}] = refusalTime
	}
}

func (refusals *linkRefusals) hasRefused(threadID uint32, inode client.Inode) bool {
	refusals.mu.Lock()
	defer refusals.mu.Unlock()
	for refusal, refusalTime := range refusals.times {
		if !refusalTime.IsZero() && time.Since(refusalTime) > copyFallbackTime {
			delete(refusals.times, refusal)
		} else if (refusal.inode == inode || refusal.inode == 0) && refusal.process.mayEqual(readProcessIdentity(threadID)) {
			refusals.times[refusal] = cmp.Or(refusalTime, time.Now())
			return true
		}
	}
	return false
}

func (handler *handler) checkCopyFallback(input *fuse.OpenIn, identity client.Inode) error {
	inode := handler.aliases.getInode(identity)
	if input.Flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDONLY || !handler.refusals.hasRefused(input.Pid, inode) {
		return nil
	}
	isComplete, err := handler.inodes.IsComplete(handler.ctx, inode)
	if err == nil && !isComplete {
		handler.logger.Warn("open refused", "inode", inode, "pid", input.Pid, "error", errCopyRefused)
		return errCopyRefused
	}
	return err
}

package mount

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

// PHP's move_uploaded_file and Python's shutil.move copy a file after any error of its rename, and so would replace
// a saved file by an incomplete one after all. They open the source first. So a process whose rename or link has
// failed cannot open that file for reading if it is incomplete. Other processes can, or no program could recover its files.
//
// A rename can also fail without an answer from a daemon: with EXDEV between bind mounts, or when the daemon dies. So the same
// holds for the process that has created the file with O_EXCL, as mkstemp does, unless an fsync has reported the loss.

// copyFallbackTime is how long that lasts. It bounds the records, and the effect on callers without a process ID.
const copyFallbackTime = time.Minute

// maxRecentCreatorCount bounds the files whose creator is remembered after their first change.
const maxRecentCreatorCount = 4096

var errCopyRefused = fmt.Errorf("the file has lost writes, and the process may be copying it after a failed rename or link: %w", syscall.EIO)

// linkRefusal is a rename or link that has failed. If the inode of its source is unknown, that is 0 and name is set.
type linkRefusal struct {
	process threadinfo.ProcessIdentity
	inode   client.Inode
	name    client.Name
}

type refusalState struct {
	// startTime is zero for a file below a refused directory until the process first opens it, because the copy of a tree can take any time to reach it.
	startTime time.Time
	// lossEnd is at least the size to which the lost changes would have extended the file.
	lossEnd uint64
}

// linkRefusals holds the recent refusals. Each ends with its process.
type linkRefusals struct {
	mu     sync.Mutex
	states map[linkRefusal]refusalState
}

// recordRefusal precedes the reply to a rename or link of inode, or of name if inode is 0.
func (handler *handler) recordRefusal(threadID uint32, inode client.Inode, name client.Name, err error) {
	files, errno := client.ListIncompleteFiles(err), client.GetErrno(err)
	if err == nil || len(files) == 0 && errno != syscall.EIO && errno != syscall.ENOSPC && !handler.inodes.HasUnsyncedLoss(inode) {
		return
	}
	process, added := threadinfo.ReadProcessIdentity(threadID), make(map[linkRefusal]refusalState)
	switch {
	case len(files) > 0:
		lossEnds := handler.listLossEnds()
		for _, file := range files {
			added[linkRefusal{process: process, inode: file}] = refusalState{lossEnd: cmp.Or(lossEnds[file], unknownEnd)}
		}
	case inode != 0:
		added[linkRefusal{process: process, inode: inode}] = refusalState{time.Now(), unknownEnd} // The loss may be another mount's.
	default:
		added[linkRefusal{process: process, name: name}] = refusalState{time.Now(), unknownEnd}
	}
	handler.refusals.addRefusals(added)
}

// exclusiveCreator is the process that has created a file with O_EXCL, and its latest descriptor that counts as the creating one.
type exclusiveCreator struct {
	process threadinfo.ProcessIdentity
	file    *openFile
	expiry  time.Time
}

// expectsReopen reports whether the descriptor has not changed the file, and expiry has not passed. It accepts a nil receiver.
func (creator *exclusiveCreator) expectsReopen(now time.Time) bool {
	if creator == nil || now.After(creator.expiry) {
		return false
	}
	creator.file.mu.Lock()
	defer creator.file.mu.Unlock()
	return creator.file.startedChanges == 0
}

// recentCreator is an exclusiveCreator with a process ID. It outlasts the changes of the file, and its node.
type recentCreator struct {
	process threadinfo.ProcessIdentity
	expiry  time.Time
}

func newCreatorCache() *lru.Cache[client.Inode, recentCreator] {
	// New fails only for a size below 1.
	cache, _ := lru.New[client.Inode, recentCreator](maxRecentCreatorCount)
	return cache
}

// findCreator returns the process whose open of file counts as creating. Callers without a process ID are all equal,
// so theirs counts only before the first change.
func (handler *handler) findCreator(file *openFile) (_ threadinfo.ProcessIdentity, isFound bool) {
	if !file.isWritable() {
		return threadinfo.ProcessIdentity{}, false
	}
	if recent, isRecent := handler.recentCreators.Peek(handler.getFileInode(file)); isRecent && time.Now().Before(recent.expiry) {
		return recent.process, true
	}
	previous := file.node.creator.Load()
	if !previous.expectsReopen(time.Now()) {
		return threadinfo.ProcessIdentity{}, false
	}
	return previous.process, true
}

// recordCreator follows each open. PHP's tempnam closes the file that it has created, and the program opens it again.
// So a later writable descriptor of its process counts as creating too.
func (handler *handler) recordCreator(file *openFile, isExclusiveCreate bool) {
	previous, isReopen := handler.findCreator(file)
	if !isExclusiveCreate && !isReopen {
		return
	}
	creator, expiry := threadinfo.ReadProcessIdentity(handler.reply.threadID), time.Now().Add(copyFallbackTime)
	if !isExclusiveCreate && !creator.MayEqual(previous) {
		return
	}
	if creator.Id != 0 {
		handler.recentCreators.Add(handler.getFileInode(file), recentCreator{creator, expiry})
	}
	file.node.creator.Store(&exclusiveCreator{creator, file, expiry})
	file.slot.CreatorID.Store(creator.Id)
	file.slot.CreatorStartTicks.Store(creator.StartTicks)
	file.slot.IsExclusiveCreator.Store(true)
}

// recordCreatorRefusal starts a refusal, once, if the process of threadID has created inode exclusively and that has an unsynced loss.
func (handler *handler) recordCreatorRefusal(threadID uint32, inode client.Inode) {
	if !handler.inodes.HasUnsyncedLoss(inode) {
		return
	}
	process := threadinfo.ReadProcessIdentity(threadID)
	for _, file := range handler.files.getDirtyFiles() {
		creator := threadinfo.ProcessIdentity{Id: file.slot.CreatorID.Load(), StartTicks: file.slot.CreatorStartTicks.Load()}
		if file.slot.IsExclusiveCreator.Load() && handler.getFileInode(file) == inode && creator.MayEqual(process) {
			handler.refusals.addRefusals(map[linkRefusal]refusalState{{process: process, inode: inode}: {time.Now(), unknownEnd}})
			file.mu.Lock()
			if !file.isSlotFreed {
				file.slot.IsExclusiveCreator.Store(false)
			}
			file.mu.Unlock()
		}
	}
}

func (refusals *linkRefusals) addRefusals(added map[linkRefusal]refusalState) {
	refusals.mu.Lock()
	defer refusals.mu.Unlock()
	if refusals.states == nil {
		refusals.states = make(map[linkRefusal]refusalState)
	}
	maps.DeleteFunc(refusals.states, func(refusal linkRefusal, _ refusalState) bool { return refusal.process.HasExited() })
	for refusal, state := range added {
		refusals.states[refusal] = refusalState{state.startTime, max(state.lossEnd, refusals.states[refusal].lossEnd)}
	}
}

// findRefusal reports whether the process of threadID has a refusal of inode. If not, it returns the names of those that may be one.
func (refusals *linkRefusals) findRefusal(threadID uint32, inode client.Inode) (isRefused bool, names []client.Name) {
	refusals.mu.Lock()
	defer refusals.mu.Unlock()
	getProcess := sync.OnceValue(func() threadinfo.ProcessIdentity { return threadinfo.ReadProcessIdentity(threadID) })
	for refusal, state := range refusals.states {
		switch {
		case !state.startTime.IsZero() && time.Since(state.startTime) > copyFallbackTime:
			delete(refusals.states, refusal)
		case refusal.inode == 0 && refusal.process.MayEqual(getProcess()):
			names = append(names, refusal.name)
		case refusal.inode == inode && refusal.process.MayEqual(getProcess()):
			refusals.states[refusal] = refusalState{cmp.Or(state.startTime, time.Now()), state.lossEnd}
			return true, nil
		}
	}
	return false, names
}

func (handler *handler) hasRefused(threadID uint32, inode client.Inode) (bool, error) {
	isRefused, names := handler.refusals.findRefusal(threadID, inode)
	for _, name := range names {
		entry, err := handler.inodes.LookupName(handler.ctx, name.Directory, name.Name)
		if !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ESTALE) && (err != nil || entry.Inode == inode) {
			return err == nil, err
		}
	}
	return isRefused, nil
}

func (refusals *linkRefusals) hasInode(inode client.Inode) bool {
	refusals.mu.Lock()
	defer refusals.mu.Unlock()
	for refusal := range refusals.states {
		if refusal.inode == inode {
			return true
		}
	}
	return false
}

// removeOverwritten ends the refusals of inode whose lost changes lie within its first overwrittenSize bytes.
func (refusals *linkRefusals) removeOverwritten(inode client.Inode, overwrittenSize uint64) {
	refusals.mu.Lock()
	defer refusals.mu.Unlock()
	maps.DeleteFunc(refusals.states, func(refusal linkRefusal, state refusalState) bool {
		return refusal.inode == inode && state.lossEnd <= overwrittenSize
	})
}

// endCopyRefusals follows a save of the first overwrittenSize bytes of file. A copy lacks nothing
// if those were written after the last loss, and cover both the content and the lost changes.
func (handler *handler) endCopyRefusals(file *openFile, overwrittenSize uint64) {
	handle := file.handle.Load()
	if overwrittenSize == 0 || !handler.refusals.hasInode(handle.Inode()) {
		return
	}
	if attributes, err := handler.getAttributes(handler.ctx, file.inode); err == nil && attributes.Size <= overwrittenSize && !handle.HasLostWrites() {
		handler.refusals.removeOverwritten(handle.Inode(), overwrittenSize)
	}
}

func (handler *handler) checkCopyFallback(input *fuse.OpenIn, identity client.Inode) error {
	inode := handler.aliases.GetInode(identity)
	if input.Flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDONLY {
		return nil
	}
	handler.recordCreatorRefusal(input.Pid, inode)
	if isRefused, err := handler.hasRefused(input.Pid, inode); !isRefused {
		return err
	}
	isComplete, err := handler.inodes.IsComplete(handler.ctx, inode)
	if err == nil && !isComplete {
		handler.logger.Warn("open refused", "inode", inode, "pid", input.Pid, "error", errCopyRefused)
		return errCopyRefused
	}
	return err
}

package mount

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/dentry"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/volume"
)

const maxLinkCheckCount = 1024

// linkCheckTimeout bounds a lookup's wait for the shards of other names, which may have stopped.
const linkCheckTimeout = 5 * time.Second

// errNameChanged makes Lookup resolve its name again.
var errNameChanged = errors.New("the name changed during its lookup")

// guardRenameTarget returns a single-use alias if the lookup may be for the target of a rename that holds entry.Inode as its source.
// No clock decides that, because nothing bounds the time between the two lookups.
// sequence is that of the history before the lookup.
func (handler *handler) guardRenameTarget(name client.Name, entry *client.Entry, threadID uint32, sequence uint64) (client.Inode, error) {
	inode := entry.Inode
	sources, hasUnknown := handler.names.GetSources(name, entry)
	if len(sources) == 0 && !hasUnknown || handler.reply.opcode != fusedev.OpcodeLookup || isSupervisorThread(threadID) {
		return inode, nil
	}
	call := threadinfo.ReadSystemCall(threadID)
	sourceName, targetName, isVisible := call.ReadRenameNames(threadID)
	if !call.MayBeRename() || isVisible && name.Name != targetName {
		return inode, nil
	}
	if isVisible {
		sources = slices.DeleteFunc(sources, func(source client.Name) bool { return source.Name != sourceName })
	}
	ctx, cancel := context.WithTimeout(handler.ctx, linkCheckTimeout)
	defer cancel()
	if !hasUnknown && (len(sources) == 0 || handler.areLinks(ctx, sources, entry)) {
		if !isVisible {
			handler.names.AddBarrier(name, inode, sequence)
		}
		return inode, nil
	}
	added := dentry.Alias{Inode: inode, Name: name, FileType: entry.Mode & syscall.S_IFMT, IsSingleUse: true}
	if isVisible {
		return handler.aliases.AddAlias(added)
	}

	added.BarrierSequence = sequence
	switch {
	// isRevalidation can wait, and meanwhile the sources' directories can get other holders.
	case handler.excludesRenames(name.Directory) || handler.excludesSources(name, entry) || handler.isRevalidation(name) || handler.excludesSources(name, entry):
		handler.names.AddBarrier(name, inode, added.BarrierSequence)
		return inode, nil
	case !handler.isRepeatingLookup && handler.isNameChanged(name, inode):
		// An outdated alias would spend the caller's retry, whose lookup would then have a new conflict.
		return 0, errNameChanged
	case added.FileType == syscall.S_IFSOCK && handler.getResolvedInode(name) == 0:
		// connect repeats only its path walk. Without an entry for the name, this lookup holds the directory lock.
		handler.names.AddBarrier(name, inode, added.BarrierSequence)
		handler.cache.names.noteSpentRetry(threadID)
		return 0, syscall.ESTALE
	}
	added.LookupTime = time.Now()
	return handler.aliases.AddAlias(added)
}

// isNameChanged reports whether name is known to be absent or to hold another inode.
func (handler *handler) isNameChanged(name client.Name, inode client.Inode) bool {
	current, err := handler.inodes.LookupName(handler.ctx, handler.aliases.GetInode(name.Directory), name.Name)
	return errors.Is(err, syscall.ENOENT) || err == nil && current.Inode != inode
}

// excludesSources reports whether the locks of other directories show that no rename to target holds the inode of entry as its source.
func (fileSystem *fileSystem) excludesSources(target client.Name, entry *client.Entry) bool {
	sources, hasUnknown := fileSystem.names.GetSources(target, entry)
	if hasUnknown || slices.ContainsFunc(sources, func(source client.Name) bool { return source.Directory == target.Directory }) {
		return false
	}
	result := make(chan bool, 1)
	go func() {
		result <- !slices.ContainsFunc(sources, func(source client.Name) bool { return !fileSystem.excludesRenames(source.Directory) })
	}()
	select {
	case isExcluded := <-result:
		return isExcluded
	case <-time.After(directoryLockTimeout):
		// A probe needs the attributes of its directory, whose shard may have stopped.
		return false
	}
}

// areLinks reports whether all names held the inode of entry at the time of its lookup. A rename between two links rightly does nothing.
func (fileSystem *fileSystem) areLinks(ctx context.Context, names []client.Name, entry *client.Entry) bool {
	if dentry.GetLinkStamp(entry) == 0 {
		return false
	}
	for _, name := range names {
		other, err := fileSystem.inodes.LookupName(ctx, fileSystem.aliases.GetInode(name.Directory), name.Name)
		if err != nil || other.Inode != entry.Inode || dentry.GetLinkStamp(&other) != dentry.GetLinkStamp(entry) {
			return false
		}
	}
	return true
}

// confirmLinks gives a barrier at sequence to each of names that was a link when a reply with that sequence had entry. A later lookup
// of such a name cannot prove that once the reply's name is removed or unknown. It runs in the background, unless maxLinkCheckCount others do.
func (fileSystem *fileSystem) confirmLinks(names []client.Name, entry client.Entry, sequence uint64) {
	select {
	case fileSystem.linkChecks <- struct{}{}:
	default:
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), volume.SessionTerm)
		defer cancel()
		for _, name := range names {
			if fileSystem.areLinks(ctx, []client.Name{name}, &entry) {
				fileSystem.names.AddBarrier(name, entry.Inode, sequence)
			}
		}
		<-fileSystem.linkChecks
	}()
}

// ownNodeFields must not change through an alias, because the kernel uses its copy of them for open files without a refresh.
const ownNodeFields = fuse.FATTR_SIZE | fuse.FATTR_UID | fuse.FATTR_GID

// redirectAlias precedes every request. An OPEN, SETATTR or GETATTR on the alias of an invisible caller shows that no rename was waiting
// for that lookup as its target. ESTALE makes the kernel repeat the lookup, which then gets the inode's own node.
//
// No regular file is ever opened or truncated through an alias, so each has one page cache.
func (handler *handler) redirectAlias(header *fuse.InHeader) error {
	identity := client.Inode(header.NodeId)
	if !dentry.IsAlias(identity) || header.Opcode != fusedev.OpcodeOpen && header.Opcode != fusedev.OpcodeSetAttr && header.Opcode != fusedev.OpcodeGetAttr {
		return nil
	}
	used := handler.aliases.TakeBarrier(identity)
	if used.BarrierSequence != 0 {
		handler.names.AddBarrier(used.Name, used.Inode, used.BarrierSequence)
		handler.names.NoteLockHolder(used.Name.Directory, used.LookupTime)
	}
	var isRefused bool
	switch used.FileType {
	case syscall.S_IFREG:
		isRefused = header.Opcode == fusedev.OpcodeOpen || header.Opcode == fusedev.OpcodeSetAttr && (*fuse.SetAttrIn)(unsafe.Pointer(header)).Valid&ownNodeFields != 0
	case syscall.S_IFLNK:
	default:
		// The kernel uses these types without an OPEN. The retry of a call on a descriptor has the same node, so only one request fails.
		isRefused = used.BarrierSequence != 0
	}
	if !isRefused {
		return nil
	}
	handler.cache.names.noteSpentRetry(header.Pid)
	return syscall.ESTALE
}

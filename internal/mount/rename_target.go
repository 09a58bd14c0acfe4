package mount

import (
	"context"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/dentry"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

// linkCheckTimeout bounds a lookup's wait for the shards of other names, which may have stopped.
const linkCheckTimeout = 5 * time.Second

// guardRenameTarget returns a single-use alias if the lookup may be for the target of a rename that holds entry.Inode as its source.
// No clock decides that, because nothing bounds the time between the two lookups.
func (handler *handler) guardRenameTarget(name client.Name, entry *client.Entry, threadID uint32) (client.Inode, error) {
	inode := entry.Inode
	sources, hasUnknown := handler.names.GetSources(name, entry)
	if len(sources) == 0 && !hasUnknown || handler.reply.opcode != fusedev.OpcodeLookup || isSupervisorThread(threadID) {
		return inode, nil
	}
	call := handler.caller.GetSystemCall()
	sourceName, targetName, isVisible := call.ReadRenameNames(threadID)
	// RENAME_NOREPLACE fails for any node; see checkNoReplaceTarget.
	if !call.MayBeRename() || call.IsNoReplaceRename() || !call.IsKnown && threadinfo.IsOutsideRename(threadID) || isVisible && name.Name != targetName {
		return inode, nil
	}
	if isVisible {
		sources = slices.DeleteFunc(sources, func(source client.Name) bool { return source.Name != sourceName })
	}
	added := dentry.Alias{Inode: inode, Name: name, FileType: entry.Mode & syscall.S_IFMT, IsSingleUse: true}
	if !isVisible {
		if added.LookupTime = handler.reply.startTime; handler.excludesRenames(name.Directory) {
			handler.names.SettleName(name, inode, added.LookupTime)
			return inode, nil
		}
	}
	if !hasUnknown && (len(sources) == 0 || handler.areLinks(append(sources, name), entry)) {
		return inode, nil
	}
	return handler.aliases.AddAlias(added)
}

// areLinks reports whether all names held the inode of entry at one instant during the call. A rename between two links rightly does nothing.
func (handler *handler) areLinks(names []client.Name, entry *client.Entry) bool {
	if entry.IsDirectory() || entry.LinkCount <= 1 {
		return false
	}
	for index := range names {
		names[index].Directory = handler.aliases.GetInode(names[index].Directory)
	}
	ctx, cancel := context.WithTimeout(handler.ctx, linkCheckTimeout)
	defer cancel()
	areLinks, _ := handler.inodes.AreLinks(ctx, entry.Inode, names) // Without a proof, the shard decides the rename.
	return areLinks
}

// ownNodeFields must not change through an alias, because the kernel uses its copy of them for open files without a refresh.
const ownNodeFields = fuse.FATTR_SIZE | fuse.FATTR_UID | fuse.FATTR_GID

// redirectAlias precedes every request. An OPEN, SETATTR or GETATTR on the alias of a hidden caller shows that no rename was waiting
// for that lookup as its target. ESTALE makes the kernel repeat the lookup, which then gets the inode's own node.
//
// No regular file is ever opened or truncated through an alias, so each has one page cache.
func (handler *handler) redirectAlias(header *fuse.InHeader) error {
	identity := client.Inode(header.NodeId)
	if !dentry.IsAlias(identity) ||
		header.Opcode != fusedev.OpcodeOpen && header.Opcode != fusedev.OpcodeSetAttr && header.Opcode != fusedev.OpcodeGetAttr {
		return nil
	}
	used := handler.aliases.TakeLookupTime(identity)
	if !used.LookupTime.IsZero() {
		// The kernel keeps a new node only from a lookup that holds the directory's lock.
		handler.names.SettleName(used.Name, used.Inode, used.LookupTime)
	}
	var isRefused bool
	switch used.FileType {
	case syscall.S_IFREG:
		isRefused = header.Opcode == fusedev.OpcodeOpen ||
			header.Opcode == fusedev.OpcodeSetAttr && (*fuse.SetAttrIn)(unsafe.Pointer(header)).Valid&ownNodeFields != 0
	case syscall.S_IFLNK:
	default:
		// The kernel uses these types without an OPEN. The retry of a call on a descriptor has the same node, so only one request fails.
		isRefused = !used.LookupTime.IsZero()
	}
	if !isRefused {
		return nil
	}
	handler.cache.names.recordKernelRetry(header.Pid)
	return syscall.ESTALE
}

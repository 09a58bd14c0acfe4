package mount

import (
	"context"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/dentry"
	"github.com/kivane/kivo/internal/mount/fusedev"
)

// chooseIdentity returns the node for the reply to a thread's lookup. It is the
// inode number, unless a rename by another mount would make the kernel misbehave:
//
//   - vfs_rename returns success without a request if source and target are one node. If another mount
//     performs the same rename between the two lookups, both callers would succeed; see guardRenameTarget.
//   - __d_unalias moves a directory to a new parent only if it gets the rename lock and the
//     old parent's lock without waiting. Otherwise the lookup fails with ESTALE; see chooseDirectoryNode.
//   - do_renameat2 fails without a request if the kernel has one name above the other; see hasNestedNode.
func (handler *handler) chooseIdentity(name client.Name, entry *client.Entry, threadID uint32) (client.Inode, error) {
	if entry.IsDirectory() && handler.hasNestedNode(name, entry.Inode) && handler.mayServeRename(name, threadID) {
		return handler.aliases.AddAlias(dentry.Alias{Inode: entry.Inode, Name: name, FileType: syscall.S_IFDIR, IsSingleUse: true})
	}
	if identity := handler.aliases.ReuseAlias(entry.Inode, name); identity != 0 {
		return identity, nil
	}
	identity, err := handler.guardRenameTarget(name, entry, threadID)
	if err != nil || identity != entry.Inode || !entry.IsDirectory() {
		return identity, err
	}
	changeCount := handler.tree.GetChangeCount(entry.Inode)
	identity, err = handler.chooseDirectoryNode(entry, name, threadID)
	if handler.tree.GetChangeCount(entry.Inode) != changeCount {
		// name may be outdated by now, and the check that followed its recall may have found the old position right.
		handler.directoryWatcher.markDisplaced(entry.Inode)
	}
	return identity, err
}

// recordName notes that the reply out resolves name to identity. found is nil if the request has created name.
func (handler *handler) recordName(name client.Name, identity client.Inode, found *client.Entry, out *fuse.EntryOut) {
	handler.directoryWatcher.recordResolution(name, identity)
	if dentry.IsAlias(identity) {
		handler.names.DetachName(name)
		return
	}
	handler.aliases.UnlistName(name)
	if found == nil {
		handler.names.AddCreatedName(name, identity)
		return
	}
	handler.names.AddName(name, found, out.EntryTimeout())
	if found.IsDirectory() && out.EntryTimeout() == 0 && handler.reply.opcode == fusedev.OpcodeLookup {
		handler.directoryWatcher.recordUnleasedLookup(identity)
	}
}

// recordAbsence notes that a reply resolves name to no node.
func (handler *handler) recordAbsence(name client.Name) {
	handler.directoryWatcher.recordResolution(name, 0)
	handler.names.DetachName(name)
	handler.aliases.UnlistName(name)
}

// getResolvedInode returns the inode that the last reply resolved name to, or 0.
func (handler *handler) getResolvedInode(name client.Name) client.Inode {
	if inode := handler.names.GetInode(name); inode != 0 {
		return inode
	}
	return handler.aliases.GetInode(handler.aliases.FindAlias(name))
}

// getPath returns the kernel's path from the root of the mount to identity, or "" if that is unknown.
func (fileSystem *fileSystem) getPath(identity client.Inode) string {
	root := client.Inode(fileSystem.cache.root.Load())
	if path := fileSystem.tree.GetPath(identity, root); path != "" {
		return path
	}
	if name, isKnown := fileSystem.names.GetLatestName(identity); isKnown {
		if parentPath := fileSystem.tree.GetPath(name.Directory, root); parentPath != "" {
			return parentPath + "/" + name.Name
		}
	}
	return ""
}

// removeTarget runs a mutation that removes or replaces name. vfs_rmdir and vfs_rename mark the directory that they have
// looked up as dead, whichever one the mutation removes. So if that one has another name by now, the kernel must repeat the call.
func (handler *handler) removeTarget(ctx context.Context, name client.Name, mutate func(context.Context) error) error {
	expected := handler.names.GetInode(name)
	if !handler.tree.HasPosition(expected) {
		expected = handler.aliases.FindReusedInode(name)
	}
	if expected == 0 {
		return mutate(ctx)
	}
	if err := mutate(client.WithExpectedDirectory(ctx, expected)); !errors.Is(err, syscall.ESTALE) {
		return err
	}
	current, err := handler.inodes.GetAttributes(handler.ctx, expected)
	if errors.Is(err, syscall.ESTALE) || err == nil && current.LinkCount == 0 {
		return mutate(ctx)
	}
	handler.cache.names.recordKernelRetry(handler.reply.threadID)
	return syscall.ESTALE
}

// revokeAliasedNames follows a request. The kernel updates only the node through which it
// has changed a directory, and a mutation does not wait for this mount's own recalls.
func (handler *handler) revokeAliasedNames() {
	for _, name := range handler.reply.mutatedNames {
		if dentry.IsAlias(name.Directory) {
			name.Directory = handler.aliases.GetInode(name.Directory)
			handler.cache.Invalidate(client.Invalidation{Names: []client.Name{name}, Listings: []client.Inode{name.Directory}, IsOwn: true})
		}
	}
}

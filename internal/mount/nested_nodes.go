package mount

import (
	"slices"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/dentry"
	"github.com/kivane/kivo/internal/mount/fusedev"
)

// hasNestedNode reports whether the kernel is known to have a node of directory somewhere below name, which resolves to directory too.
// That takes other mounts' moves of two directories into each other. A rename of directory onto itself would then fail with ENOTEMPTY or EINVAL.
// An unknown position does not count, because the remedy costs name its entry, and so the mounts on it.
func (fileSystem *fileSystem) hasNestedNode(name client.Name, directory client.Inode) bool {
	aliases := fileSystem.aliases.ListAliases(directory)
	return len(aliases) > 0 && slices.ContainsFunc(append(aliases, directory), func(identity client.Inode) bool {
		// Outdated positions can form a cycle.
		visited := make(map[client.Inode]bool)
		for parent := fileSystem.getPosition(identity).Directory; parent != 0 && !visited[parent]; {
			position := fileSystem.getPosition(parent)
			// The node of a replaced directory keeps its position, but is not the entry that the rename gets.
			if position == name && fileSystem.aliases.GetInode(parent) == directory {
				return true
			}
			visited[parent], parent = true, position.Directory
		}
		return false
	})
}

// getPosition returns the last known name of a directory's node, or the zero name.
func (fileSystem *fileSystem) getPosition(identity client.Inode) client.Name {
	if dentry.IsAlias(identity) {
		return fileSystem.aliases.GetName(identity)
	}
	return fileSystem.tree.GetName(identity)
}

// mayServeRename reports whether the request in progress may be a rename's lookup of name as its source or target.
func (handler *handler) mayServeRename(name client.Name, threadID uint32) bool {
	return handler.reply.opcode == fusedev.OpcodeLookup && !isSupervisorThread(threadID) && handler.caller.GetSystemCall().MayBeRename() &&
		!handler.excludesRenames(name.Directory)
}

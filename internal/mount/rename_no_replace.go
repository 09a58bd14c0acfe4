package mount

import (
	"slices"
	"sync"
	"syscall"

	"github.com/kivane/kivo/client"
)

// do_renameat2 fails RENAME_NOREPLACE with EEXIST, without a request, if its second lookup finds a file. That is wrong if the file
// is its own source, which another mount has moved there since the first lookup. Such a target is reported as absent, so the shard decides.
//
// But a LOOKUP does not say whether it is for the source or the target, whose last components are often equal, and an absent
// source would be wrong too. Only in the kernel's retry after ESTALE does the daemon get every lookup, and so can tell by their order.

// repeatedRename follows the lookups of that retry.
type repeatedRename struct {
	sourceName string
	// source is zero until its lookup has yielded sourceInode. target is zero until the next lookup.
	source, target client.Name
	sourceInode    client.Inode
}

// repeatedRenameTable holds a [repeatedRename] by thread.
type repeatedRenameTable struct {
	mu      sync.Mutex
	renames map[uint32]*repeatedRename
}

func (table *repeatedRenameTable) beginRetry(threadID uint32, sourceName string) {
	table.mu.Lock()
	defer table.mu.Unlock()
	if table.renames == nil {
		table.renames = make(map[uint32]*repeatedRename)
	}
	table.renames[threadID] = &repeatedRename{sourceName: sourceName}
}

// getRetry returns nil unless the thread may be in a retry. Only that thread's requests use the result.
func (table *repeatedRenameTable) getRetry(threadID uint32) *repeatedRename {
	table.mu.Lock()
	defer table.mu.Unlock()
	return table.renames[threadID]
}

func (table *repeatedRenameTable) endRetry(threadID uint32) {
	table.mu.Lock()
	defer table.mu.Unlock()
	delete(table.renames, threadID)
}

// noteAbsentName ends the retry of a thread: its call fails, or goes on to its RENAME.
func (handler *handler) noteAbsentName(name client.Name, threadID uint32) {
	retry := handler.repeatedRenames.getRetry(threadID)
	if retry == nil {
		return
	}
	handler.repeatedRenames.endRetry(threadID)
	if retry.source == (client.Name{}) && name.Name == retry.sourceName {
		handler.cache.names.endRefusal(threadID, []client.Name{name})
	}
}

// checkNoReplaceTarget fails with ENOENT if name must be reported as absent, and with ESTALE if only a retry can tell.
func (handler *handler) checkNoReplaceTarget(name client.Name, entry *client.Entry, threadID uint32) error {
	if retry := handler.repeatedRenames.getRetry(threadID); retry != nil {
		if handler.caller.GetSystemCall().IsNoReplaceRename() {
			return handler.followRetry(retry, name, entry, threadID)
		}
		handler.repeatedRenames.endRetry(threadID)
	}
	sources, _ := handler.names.GetSources(name, entry)
	if entry.IsDirectory() {
		if position := handler.tree.GetName(entry.Inode); position.Directory != name.Directory && position.Name != "" {
			sources = append(sources, position)
		}
	}
	if len(sources) == 0 || !handler.caller.GetSystemCall().IsNoReplaceRename() {
		return nil
	}
	sourceName, targetName, isRead := handler.caller.GetSystemCall().ReadRenameNames(threadID)
	sources = slices.DeleteFunc(sources, func(source client.Name) bool { return source.Name != sourceName })
	if !isRead || name.Name != targetName || len(sources) == 0 {
		return nil
	}
	names := slices.Concat(sources, []client.Name{name})
	if handler.areLinks(slices.Clone(names), entry) {
		return nil
	}
	if !handler.isFirstLookup() {
		// A first lookup follows an error, and a reply with another node than the entry has. The source must keep its entry.
		if sourceName != targetName && handler.caller.ReadStack() != "" {
			return syscall.ESTALE
		}
		return nil
	}
	if handler.tree.HasUnconfirmedMove(threadID) || !handler.cache.names.refuseRename(threadID, names) {
		return nil
	}
	handler.tree.NoteRefusedRename()
	handler.repeatedRenames.beginRetry(threadID, sourceName)
	return syscall.ESTALE
}

func (handler *handler) followRetry(retry *repeatedRename, name client.Name, entry *client.Entry, threadID uint32) error {
	hasSource := retry.source != client.Name{}
	if !hasSource || name == retry.source && retry.target == (client.Name{}) {
		if name.Name == retry.sourceName {
			retry.source, retry.sourceInode = name, entry.Inode
		}
		return nil
	}
	// A second lookup of the target follows if the first was a revalidation.
	isFirst := retry.target == client.Name{}
	isSource := (isFirst || name == retry.target) && entry.Inode == retry.sourceInode && !handler.areLinks([]client.Name{retry.source, name}, entry)
	if retry.target = name; !isSource || !isFirst {
		handler.repeatedRenames.endRetry(threadID)
	}
	if isSource {
		return syscall.ENOENT
	}
	return nil
}

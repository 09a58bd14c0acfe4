package mount

import (
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/posix"
)

const (
	// groupsLifetime is how long the groups of a thread are reused for files that are not known to have the set-group-ID bit.
	groupsLifetime = time.Second
	// maxCachedThreadCount bounds the threads whose groups are remembered.
	maxCachedThreadCount = 4096
)

// threadGroups is a result of readRetainingGroups.
type threadGroups struct {
	groups   *client.GroupSet
	readTime time.Time
}

// newGroupsCache returns a cache by thread, user and primary group, so that a write does not read /proc.
func newGroupsCache() *lru.Cache[fuse.Caller, threadGroups] {
	// New fails only for a size below 1.
	cache, _ := lru.New[fuse.Caller, threadGroups](maxCachedThreadCount)
	return cache
}

// readRetainingGroups returns the groups in whose files the caller's changes keep a set-group-ID bit without group execute
// permission. It returns nil if they keep it in all files. If /proc does not show the caller, only its primary group counts.
func (handler *handler) readRetainingGroups() *client.GroupSet {
	header := handler.prefix.Header
	if handler.caller.HasCapability(unix.CAP_FSETID) {
		return nil
	}
	if header.Gid == threadinfo.UnknownID {
		header.Gid = handler.caller.GetGroupMap().Translate(handler.caller.GetStatus().GetFileSystemID("Gid"))
	}
	return client.NewGroupSet(append(handler.getVolumeGroups(), header.Gid))
}

// keepsPrivileges reports whether the caller has CAP_FSETID, for requests in which the kernel does not say.
func (handler *handler) keepsPrivileges() bool {
	return handler.caller.HasCapability(unix.CAP_FSETID)
}

func (handler *handler) getRetainingGroups(maxAge time.Duration) *client.GroupSet {
	caller := handler.prefix.Header.Caller
	cached, isCached := handler.threadGroups.Get(caller)
	if !isCached || time.Since(cached.readTime) >= maxAge {
		cached = threadGroups{handler.readRetainingGroups(), time.Now()}
		handler.threadGroups.Add(caller, cached)
	}
	return cached.groups
}

// addMappedGroup returns groups with that of inode if the caller has CAP_FSETID in a user namespace that maps inode, as in in_group_or_capable.
func (handler *handler) addMappedGroup(groups *client.GroupSet, inode client.Inode) *client.GroupSet {
	if capabilities, _ := handler.caller.GetStatus().GetCapabilities(); groups == nil || capabilities&(1<<unix.CAP_FSETID) == 0 {
		return groups
	}
	current, err := handler.inodes.GetPermissions(handler.ctx, inode)
	if err != nil || !groups.Excludes(current.GID) || len(handler.selectMappedInodes([]client.Inode{inode})) == 0 {
		return groups
	}
	return client.NewGroupSet(append(slices.Clone(groups.Ids), current.GID))
}

// addClearing makes change clear the set-ID bits for the caller of the request. It reports whether inode is known to have such bits.
func (handler *handler) addClearing(inode client.Inode, change *client.AttributeChange) (hasPrivileges bool) {
	mode, _ := handler.cache.attributes.getModeAndParent(inode)
	change.ClearsPrivileges = true
	if mode&(syscall.S_ISGID|syscall.S_IXGRP) != syscall.S_ISGID {
		change.RetainingGroups = handler.getRetainingGroups(groupsLifetime)
		return posix.ClearPrivileges(mode) != mode
	}
	// The kernel's copy of the group can be older than another mount's chgrp.
	change.RetainingGroups = handler.addMappedGroup(handler.getRetainingGroups(0), handler.aliases.GetInode(inode))
	if latest, _ := handler.cache.attributes.getPermissions(inode); change.RetainingGroups.Excludes(latest.gid) {
		// The bit may be in a buffered mode, which RetainingGroups does not affect. After an error the commit decides alone.
		current, err := handler.inodes.GetPermissions(handler.ctx, handler.aliases.GetInode(inode))
		change.ClearsSetGroupID = err == nil && change.RetainingGroups.Excludes(current.GID)
	}
	return change.ClearsSetGroupID || posix.ClearPrivileges(mode) != mode
}

// clearPrivileges precedes an unprivileged write or truncation, whose commit then clears the set-ID bits that the file has at that time.
// Bits that the kernel knows are cleared at once, because it would keep reporting them.
func (handler *handler) clearPrivileges(inode client.Inode) error {
	change := client.AttributeChange{IsBufferable: true}
	if handler.addClearing(inode, &change) {
		attributes, err := handler.inodes.SetAttributes(handler.ctx, handler.aliases.GetInode(inode), change)
		if err != nil {
			return err
		}
		handler.cache.attributes.replaceMode(inode, attributes.Mode)
	}
	handler.ctx = client.WithoutPrivileges(handler.ctx, change.RetainingGroups)
	return nil
}

// addEmptyChown makes change clear the set-ID bits if there are any, since only then must the caller own the file.
func (handler *handler) addEmptyChown(inode client.Inode, change *client.AttributeChange) error {
	if mode, _ := handler.cache.attributes.getModeAndParent(inode); mode&syscall.S_IFMT == syscall.S_IFREG {
		// Another mount may have buffered a mode with such bits.
		if err := handler.inodes.RecallWriters(handler.ctx, handler.aliases.GetInode(inode)); err != nil {
			return err
		}
	}
	current, err := handler.inodes.GetPermissions(handler.ctx, handler.aliases.GetInode(inode))
	if err == nil && !current.IsDirectory() {
		handler.addClearing(inode, change)
		change.ClearsSetGroupID = current.Mode&syscall.S_ISGID != 0 && change.RetainingGroups.Excludes(current.GID)
		change.ClearsPrivileges = change.ClearsSetGroupID || posix.ClearPrivileges(current.Mode) != current.Mode
	}
	return err
}

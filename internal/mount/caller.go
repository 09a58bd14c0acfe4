package mount

import (
	"context"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

// overridingCapabilities let a thread pass a permission check that its user fails.
const overridingCapabilities = 1<<unix.CAP_CHOWN | 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_FOWNER

// withCaller returns the context of a mutation of the request's node or of names. The kernel has checked the
// permissions on the inodes that it looked up; the shards repeat that on those that the mutation meets.
func (handler *handler) withCaller(header *fuse.InHeader, names ...client.Name) context.Context {
	caller, isRestricted := handler.readCaller(header, names...)
	if !isRestricted {
		return handler.ctx
	}
	return client.WithCaller(handler.ctx, caller)
}

// readCaller reports false for a caller that no permission restricts. A hidden one has only its user and primary group, even as user 0.
func (handler *handler) readCaller(header *fuse.InHeader, names ...client.Name) (_ client.Caller, isRestricted bool) {
	if header.Uid == 0 && handler.caller.IsKnownToHold(overridingCapabilities) {
		return client.Caller{}, false
	}
	caller := client.Caller{UID: header.Uid, Groups: append(handler.getVolumeGroups(), header.Gid)}
	if capabilities, _ := handler.caller.GetStatus().GetCapabilities(); capabilities&overridingCapabilities == 0 {
		return caller, true
	} else if handler.caller.HasOwnIDMaps() {
		return client.Caller{}, false
	}
	seen := []client.Inode{handler.getInode(header.NodeId)}
	for _, name := range names {
		seen = append(seen, handler.aliases.GetInode(name.Directory), handler.getResolvedInode(name))
	}
	caller.ApprovedInodes = handler.selectMappedInodes(seen)
	return caller, true
}

// isUnrestrictedRoot reports whether caller, of user uid, is known to pass every permission check.
func isUnrestrictedRoot(uid uint32, caller *threadinfo.Caller) bool {
	if uid != 0 {
		return false
	}
	capabilities, _ := caller.GetStatus().GetCapabilities()
	return capabilities&overridingCapabilities == overridingCapabilities && caller.HasOwnIDMaps()
}

// selectMappedInodes keeps the inodes whose current owner and group are mapped in the user namespace of the caller.
// The thread's capabilities apply to no others, as in capable_wrt_inode_uidgid.
func (handler *handler) selectMappedInodes(inodes []client.Inode) []client.Inode {
	users, groups := handler.caller.GetUserMap(), handler.caller.GetGroupMap()
	isMapped := func(mapping threadinfo.IDMap, id uint32) bool {
		return mapping.Translate(id) != threadinfo.UnknownID || handler.options.AllowsIDMapping && mapping.HasInsideID(id)
	}
	return slices.DeleteFunc(inodes, func(inode client.Inode) bool {
		if inode == 0 {
			return true
		}
		current, err := handler.inodes.GetPermissions(handler.ctx, inode)
		return err != nil || !isMapped(users, current.UID) || !isMapped(groups, current.GID)
	})
}

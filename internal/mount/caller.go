package mount

import (
	"context"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
)

// overridingCapabilities let a thread pass a permission check that its user fails.
const overridingCapabilities = 1<<unix.CAP_CHOWN | 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_FOWNER

// withCaller returns the context of a mutation of the request's node or of names. The kernel has checked the
// permissions on the inodes that it looked up; the shards repeat that on those that the mutation meets.
func (handler *handler) withCaller(header *fuse.InHeader, names ...client.Name) context.Context {
	if caller, isRestricted := handler.getCaller(header, names...); isRestricted {
		return client.WithCaller(handler.ctx, caller)
	}
	return handler.ctx
}

// getCaller reports false for a caller that no permission restricts.
func (handler *handler) getCaller(header *fuse.InHeader, names ...client.Name) (_ client.Caller, isRestricted bool) {
	status := readThreadStatus(header.Pid)
	capabilities, err := status.getCapabilities()
	isUnknown, isCapable := err != nil, capabilities&overridingCapabilities != 0
	if isUnknown && header.Uid == 0 || isCapable && hasOwnIDMaps(header.Pid) {
		return client.Caller{}, false
	}
	caller := client.Caller{UID: header.Uid, Groups: append(handler.getVolumeGroups(header.Pid, status), header.Gid)}
	if !isUnknown && !isCapable {
		return caller, true
	}
	// If the groups and capabilities are unknown, the kernel's decision is final for the inodes that it has seen.
	caller.ApprovedInodes = []client.Inode{handler.getInode(header.NodeId)}
	for _, name := range names {
		caller.ApprovedInodes = append(caller.ApprovedInodes, handler.aliases.getInode(name.Directory), handler.getResolvedInode(name))
	}
	if isCapable {
		caller.ApprovedInodes = handler.selectMappedInodes(header.Pid, caller.ApprovedInodes)
	}
	return caller, true
}

// selectMappedInodes keeps the inodes whose current owner and group are mapped in the user namespace of threadID.
// The thread's capabilities apply to no others, as in capable_wrt_inode_uidgid.
func (handler *handler) selectMappedInodes(threadID uint32, inodes []client.Inode) []client.Inode {
	users, groups := readIDMap(threadID, "uid_map"), readIDMap(threadID, "gid_map")
	isMapped := func(mapping idMap, id uint32) bool {
		return mapping.translate(id) != unknownID || handler.options.AllowsIDMapping && mapping.hasInsideID(id)
	}
	return slices.DeleteFunc(inodes, func(inode client.Inode) bool {
		if inode == 0 {
			return true
		}
		current, err := handler.inodes.GetPermissions(handler.ctx, inode)
		return err != nil || !isMapped(users, current.UID) || !isMapped(groups, current.GID)
	})
}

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
	caller, class := handler.readCaller(header, names)
	switch class {
	case callerUnrestricted:
		return handler.ctx
	case callerHidden:
		handler.hiddenChecks = hiddenChecks{header.Unique, handler.listPassedChecks(header, names)}
		inferPrivileges(&caller, handler.hiddenChecks.checks)
		if len(caller.ApprovedInodes) > 0 && handler.mayLackCapability(header, handler.hiddenChecks.checks[0]) {
			caller.ApprovedInodes = nil
		}
	case callerRestricted:
	}
	return client.WithCaller(handler.ctx, caller)
}

// getCaller reports false for a caller that no permission restricts. One that /proc hides has only its user and primary group.
func (handler *handler) getCaller(header *fuse.InHeader) (_ client.Caller, isRestricted bool) {
	caller, class := handler.readCaller(header, nil)
	return caller, class != callerUnrestricted
}

type callerClass int

const (
	callerRestricted callerClass = iota
	callerUnrestricted
	// callerHidden has unknown groups and capabilities, even if it is user 0.
	callerHidden
)

func (handler *handler) readCaller(header *fuse.InHeader, names []client.Name) (client.Caller, callerClass) {
	status := threadinfo.ReadStatus(header.Pid)
	caller := client.Caller{UID: header.Uid, Groups: append(handler.getVolumeGroups(header.Pid, status), header.Gid)}
	capabilities, err := status.GetCapabilities()
	switch {
	case err != nil:
		return caller, callerHidden
	case capabilities&overridingCapabilities == 0:
		return caller, callerRestricted
	case threadinfo.HasOwnIDMaps(header.Pid):
		return client.Caller{}, callerUnrestricted
	}
	seen := []client.Inode{handler.getInode(header.NodeId)}
	for _, name := range names {
		seen = append(seen, handler.aliases.GetInode(name.Directory), handler.getResolvedInode(name))
	}
	caller.ApprovedInodes = handler.selectMappedInodes(header.Pid, seen)
	return caller, callerRestricted
}

// isUnrestrictedRoot reports whether a thread of user uid is known to pass every permission check.
func isUnrestrictedRoot(uid, threadID uint32) bool {
	if uid != 0 {
		return false
	}
	capabilities, _ := threadinfo.ReadStatus(threadID).GetCapabilities()
	return capabilities&overridingCapabilities == overridingCapabilities && threadinfo.HasOwnIDMaps(threadID)
}

// selectMappedInodes keeps the inodes whose current owner and group are mapped in the user namespace of threadID.
// The thread's capabilities apply to no others, as in capable_wrt_inode_uidgid.
func (handler *handler) selectMappedInodes(threadID uint32, inodes []client.Inode) []client.Inode {
	users, groups := threadinfo.ReadIDMap(threadID, "uid_map"), threadinfo.ReadIDMap(threadID, "gid_map")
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

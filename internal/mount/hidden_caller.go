package mount

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
)

// A caller that /proc hides gets the fewest privileges that explain why the kernel has let its request pass.
// So the shards refuse it if another mount takes its access away before the commit.

// passedCheck is a permission check that the kernel has made before it sent a request.
type passedCheck struct {
	inode client.Inode
	// checked is the kernel's copy of the permissions, or the zero value if that is unknown.
	checked permissions
	// access holds permission bits, or is 0 for a check of the owner.
	access uint32
}

func (check *passedCheck) admits(caller *client.Caller, isGroupMember bool) bool {
	if check.access == 0 {
		return caller.UID == check.checked.uid
	}
	return posix.HasAccess(&metapb.Attributes{Mode: check.checked.mode, Uid: check.checked.uid}, caller.UID, isGroupMember, check.access)
}

// getCheckedPermissions asks the kernel for permissions that this daemon has not sent, or has forgotten. It returns the zero value if that fails.
func (cache *attributeCache) getCheckedPermissions(identity client.Inode) permissions {
	if latest, _ := cache.getPermissions(identity); latest != (permissions{}) {
		return latest
	}
	stored, _ := cache.kernel.ReadPermissions(cache.getNodeID(identity))
	return permissions{stored.Mode, stored.UID, stored.GID}
}

// listPassedChecks covers the checks that the shards repeat.
func (handler *handler) listPassedChecks(header *fuse.InHeader, names []client.Name) []passedCheck {
	const entryAccess = posix.AccessWrite | posix.AccessExecute
	newCheck := func(identity client.Inode, access uint32) passedCheck {
		return passedCheck{handler.aliases.GetInode(identity), handler.cache.attributes.getCheckedPermissions(identity), access}
	}
	identity := handler.cache.getIdentity(header.NodeId)
	switch {
	case header.Opcode == fusedev.OpcodeSetAttr:
		return []passedCheck{newCheck(identity, 0)}
	case header.Opcode == fusedev.OpcodeSetXattr || header.Opcode == fusedev.OpcodeRemoveXattr:
		return []passedCheck{newCheck(identity, posix.AccessWrite)}
	case len(names) == 0:
		return []passedCheck{newCheck(identity, entryAccess)}
	}
	var checks []passedCheck
	for _, name := range names {
		directory := newCheck(name.Directory, entryAccess)
		checks = append(checks, directory)
		resolved := cmp.Or(handler.names.GetInode(name), handler.aliases.FindAlias(name))
		if resolved == 0 {
			continue
		}
		if directory.checked.mode&syscall.S_ISVTX != 0 && directory.checked.uid != header.Uid {
			checks = append(checks, newCheck(resolved, 0))
		}
		if moved := newCheck(resolved, posix.AccessWrite); moved.checked.mode&syscall.S_IFMT == syscall.S_IFDIR && names[0].Directory != names[len(names)-1].Directory {
			checks = append(checks, moved)
		}
	}
	return checks
}

// inferPrivileges adds the groups that explain checks, and exempts the inodes whose checks only a capability explains.
func inferPrivileges(caller *client.Caller, checks []passedCheck) {
	isExplained := func(check *passedCheck) bool {
		return check.admits(caller, slices.Contains(caller.Groups, check.checked.gid))
	}
	for _, check := range checks {
		if check.checked.mode != unknownMode && !isExplained(&check) && check.admits(caller, true) {
			caller.Groups = append(caller.Groups, check.checked.gid)
		}
	}
	for _, check := range checks {
		isUnknown := check.checked == permissions{} || check.checked.mode == unknownMode
		if isUnknown && caller.UID == 0 || !isUnknown && !isExplained(&check) {
			caller.ApprovedInodes = append(caller.ApprovedInodes, check.inode)
		}
	}
}

// mayLackCapability reports whether the capability that explains check may not apply to the inode any more. One from a user namespace
// applies only to the owners that it maps, and the kernel does not refresh its copy of the owner for a SETATTR.
func (handler *handler) mayLackCapability(header *fuse.InHeader, check passedCheck) bool {
	if header.Opcode != fusedev.OpcodeSetAttr || header.Uid == 0 || header.Uid == threadinfo.UnknownID {
		return false
	}
	current, err := handler.inodes.GetPermissions(handler.ctx, check.inode)
	return err != nil || !check.checked.hasOwnerOf(permissions{uid: current.UID, gid: current.GID})
}

// hiddenChecks holds the checks that the kernel has made for the request with the ID unique.
type hiddenChecks struct {
	unique uint64
	checks []passedCheck
}

// getMutationStatus is getStatus for a call by path. If the shards have refused a hidden user 0 because permissions changed after the kernel's
// check, only the kernel knows whether a capability admits it. ESTALE makes it repeat the call with the current permissions.
func (handler *handler) getMutationStatus(header *fuse.InHeader, err error) fuse.Status {
	status := getStatus(err)
	if status != fuse.EACCES && status != fuse.EPERM || header.Uid != 0 || handler.hiddenChecks.unique != header.Unique {
		return status
	}
	for _, check := range handler.hiddenChecks.checks {
		if current, err := handler.inodes.GetPermissions(handler.ctx, check.inode); err == nil && check.checked != (permissions{current.Mode, current.UID, current.GID}) {
			handler.cache.names.noteSpentRetry(header.Pid)
			return fuse.Status(syscall.ESTALE)
		}
	}
	return status
}

// getChangeStatus is getMutationStatus for a change of the request's node. The kernel repeats no call on a descriptor.
func (handler *handler) getChangeStatus(header *fuse.InHeader, err error) fuse.Status {
	if inode := handler.getInode(header.NodeId); err == nil || handler.cache.pages.isOpen(inode) || handler.directories.isOpenThroughOtherNode(inode, 0) {
		return getStatus(err)
	}
	return handler.getMutationStatus(header, err)
}

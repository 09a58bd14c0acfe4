package mount

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

// Once FUSE_ALLOW_IDMAP is negotiated, only requests that create an inode name their user and group, even
// through a mount without an ID mapping. The shards need them to repeat the kernel's permission checks, so the
// daemon reads them from /proc. It assumes what container runtimes set up: the mapping of the caller's
// mount is that of its user namespace, so the caller's IDs in the volume are those that it sees itself.

var errNoIDMapping = errors.New("--idmap needs FUSE_ALLOW_IDMAP, which Linux has since 6.12")

// resolveCaller fills in the user and group that the kernel omitted, unless no permission is checked for the request.
func (handler *handler) resolveCaller(header *fuse.InHeader) {
	if header.Uid != threadinfo.UnknownID || header.Opcode == fusedev.OpcodeRead || header.Opcode == fusedev.OpcodeWrite ||
		!fusedev.GetOperation(header.Opcode).NeedsSession() {
		return
	}
	status := handler.caller.GetStatus()
	header.Uid = handler.caller.GetUserMap().Translate(status.GetFileSystemID("Uid"))
	header.Gid = handler.caller.GetGroupMap().Translate(status.GetFileSystemID("Gid"))
}

// getVolumeGroups returns the supplementary groups of the caller, as the volume knows them.
func (handler *handler) getVolumeGroups() []uint32 {
	groups := handler.caller.GetStatus().GetGroups()
	if handler.options.AllowsIDMapping && len(groups) > 0 {
		mapping := handler.caller.GetGroupMap()
		for index, group := range groups {
			groups[index] = mapping.Translate(group)
		}
	}
	return groups
}

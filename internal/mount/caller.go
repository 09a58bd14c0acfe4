package mount

import (
	"context"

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
	if header.Uid == 0 {
		return client.Caller{}, false
	}
	status := readThreadStatus(header.Pid)
	caller := client.Caller{UID: header.Uid, Groups: append(handler.getVolumeGroups(header.Pid, status), header.Gid)}
	switch capabilities, err := status.getCapabilities(); {
	case err != nil:
		// The groups and capabilities are unknown, so the kernel's decision is final for the inodes that it has seen.
		caller.ApprovedInodes = []client.Inode{handler.getInode(header.NodeId)}
		for _, name := range names {
			resolved := handler.names.getInode(name)
			if alias := handler.aliases.findAlias(name); alias != 0 {
				resolved = handler.aliases.getInode(alias)
			}
			caller.ApprovedInodes = append(caller.ApprovedInodes, handler.aliases.getInode(name.Directory), resolved)
		}
	case capabilities&overridingCapabilities != 0:
		return client.Caller{}, false
	}
	return caller, true
}

package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
)

// commitForStat commits the buffered changes of a file before a program sees its attributes, because that commit sets ctime.
// A GETATTR for a read, a permission check or the supervisor shows no time to a program. The truncation of an open
// stays buffered while it is alone, so that the fstat that follows most opens with O_TRUNC does not publish an empty file.
func (handler *handler) commitForStat(identity client.Inode, input *fuse.GetAttrIn) error {
	inode := handler.aliases.GetInode(identity)
	if isForRead(input) || !handler.inodes.HasBufferedData(inode) {
		return nil
	}
	if isSupervisorThread(input.Pid) || !handler.caller.GetSystemCall().MayBeStat() {
		return nil
	}
	return handler.inodes.CommitFile(handler.ctx, inode)
}

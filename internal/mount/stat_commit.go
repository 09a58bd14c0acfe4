package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
)

// commitForStat commits the buffered data of a file before a program sees its attributes, because that commit sets ctime.
// A GETATTR for a read, a permission check or the supervisor shows no time to a program. A truncation
// without data stays buffered, so that the fstat that follows most opens with O_TRUNC does not publish an empty file.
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

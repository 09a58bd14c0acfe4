package mount

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
)

func (handler *handler) Rename(_ <-chan struct{}, input *fuse.RenameIn, oldName, newName string) fuse.Status {
	source, target := handler.getName(input.NodeId, oldName), handler.getName(input.Newdir, newName)
	var flags client.RenameFlags
	movedNames := []client.Name{source}
	switch input.Flags {
	case 0:
	case unix.RENAME_NOREPLACE:
		flags = client.RenameNoReplace
	case unix.RENAME_EXCHANGE:
		flags, movedNames = client.RenameExchange, append(movedNames, target)
	default:
		return fuse.EINVAL
	}
	if err := handler.checkWritable(); err != nil {
		return getStatus(err)
	}
	handler.cache.names.beginMutation(&handler.reply, source, target)
	expiry, needsRetry := handler.cache.names.prepareRename(input.Pid, movedNames)
	if needsRetry {
		return fuse.Status(syscall.ESTALE)
	}
	defer handler.cache.names.endRefusal(input.Pid, movedNames)
	moveSource, moveTarget := handler.getDirectoryMove(source), handler.getDirectoryMove(target)
	ctx := handler.withCaller(&input.InHeader, source, target)
	time.Sleep(time.Until(expiry))
	if handler.isRestart {
		// The timeouts that the previous daemon granted are unknown.
		time.Sleep(time.Until(handler.startTime.Add(maxKernelTimeout + replySlack)))
	}
	if err := handler.inodes.Rename(ctx, handler.getInode(input.NodeId), oldName, handler.getInode(input.Newdir), newName, flags); err != nil {
		return getStatus(err)
	}
	moveSource(target)
	if flags == client.RenameExchange {
		moveTarget(source)
	}
	for _, name := range [...]client.Name{source, target} {
		handler.cache.names.forgetEntry(name)
		handler.names.removeName(name)
	}
	return fuse.OK
}

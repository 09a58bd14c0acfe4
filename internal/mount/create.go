package mount

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
)

// A CREATE holds the lock of its directory. It waits removalTimeout for one file, and only during its first totalRemovalTimeout.
const removalTimeout, totalRemovalTimeout = time.Second, 2 * time.Second

// Create follows a lookup that found name absent. Without O_EXCL it opens a file that has taken the name since.
func (handler *handler) Create(_ <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	if err := handler.checkCopyDestination(input.Pid, 0); err != nil {
		return getStatus(err)
	}
	deadline := time.Now().Add(totalRemovalTimeout)
	for {
		status := handler.createFile(input, name, out)
		if status != fuse.Status(syscall.EEXIST) || input.Flags&syscall.O_EXCL != 0 {
			return status
		}
		if status = handler.openExistingFile(input, name, deadline, out); status != fuse.ENOENT {
			return status
		}
	}
}

func (handler *handler) createFile(input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	flags := int(input.Flags) & openFlagsMask
	var handle *client.Handle
	var entry client.Entry
	lookupDuration := handler.metrics.lookups.getTotal(input.Pid, time.Now())
	status := handler.createEntry(&input.InHeader, name, &out.EntryOut, func(directory client.Inode) (_ client.Entry, err error) {
		handle, entry, err = handler.inodes.Create(handler.withCaller(&input.InHeader), directory, name, flags, getNewInode(&input.InHeader, input.Mode))
		return entry, err
	})
	if status == fuse.EIO {
		// If a lost create has caused the error, the next daemon must not report it again.
		handler.files.settleFiles(handler.isCommittedOrMarkedLost)
	}
	if !status.Ok() {
		return status
	}
	handler.copySources.setSource(input.Pid, nil)
	handle.RecordLookups(lookupDuration)
	return handler.registerFile(handle, entry.Inode, &entry.Attributes, flags, true, &out.OpenOut)
}

// openExistingFile answers a CREATE by a LOOKUP and an OPEN. It fails with ENOENT if the name has been removed again.
//
// The kernel takes the file for a new one, and checks no permission. So anything but a regular file whose mode admits the
// caller gets ESTALE, after which do_filp_open walks the path again. It does so only once, so that cannot serve every race.
func (handler *handler) openExistingFile(input *fuse.CreateIn, name string, deadline time.Time, out *fuse.CreateOut) fuse.Status {
	out.EntryOut = fuse.EntryOut{}
	if status := handler.Lookup(nil, &input.InHeader, name, &out.EntryOut); !status.Ok() {
		return status
	} else if out.NodeId == 0 {
		return fuse.ENOENT
	}
	// OpenIn.Mode is open_flags of struct fuse_open_in.
	request := &fuse.OpenIn{InHeader: input.InHeader, Flags: input.Flags, Mode: input.OpenFlags}
	request.NodeId = out.NodeId
	status := fuse.Status(syscall.ESTALE)
	if handler.mayOpenUnchecked(request, &out.Attr) {
		if status = handler.Open(nil, request, &out.OpenOut); status == fuse.Status(syscall.ESTALE) {
			status = fuse.ENOENT
		}
	} else if handler.waitForRemoval(handler.getInode(input.NodeId), name, min(removalTimeout, time.Until(deadline))) {
		status = fuse.ENOENT
	}
	if !status.Ok() {
		handler.Forget(out.NodeId, 1)
		return status
	}
	out.SetEntryTimeout(0)
	if input.Flags&syscall.O_TRUNC != 0 {
		out.Size, out.Blocks = 0, 0
		out.SetAttrTimeout(0)
	}
	return fuse.OK
}

// waitForRemoval reports whether name is absent at some time within timeout. The
// kernel's only retry would miss a short-lived file, such as a lock file, and could lose to the next one.
func (handler *handler) waitForRemoval(directory client.Inode, name string, timeout time.Duration) bool {
	const pollInterval = 5 * time.Millisecond
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if _, err := handler.inodes.LookupName(handler.ctx, directory, name); err != nil {
			return errors.Is(err, syscall.ENOENT)
		}
	}
	return false
}

// mayOpenUnchecked reports whether attributes describe a regular file that the kernel would let the caller open.
func (handler *handler) mayOpenUnchecked(request *fuse.OpenIn, attributes *fuse.Attr) bool {
	// Only the kernel can refuse a program that is running, before its truncation.
	if !attributes.IsRegular() || request.Flags&syscall.O_TRUNC != 0 && handler.cache.pages.checkNotExecuting(handler.cache.getIdentity(request.NodeId)) != nil {
		return false
	}
	caller, isRestricted := handler.readCaller(&request.InHeader)
	file := &metapb.Attributes{Mode: attributes.Mode, Uid: attributes.Uid}
	return !isRestricted || posix.HasAccess(file, caller.UID, slices.Contains(caller.Groups, attributes.Gid), posix.GetOpenAccess(int(request.Flags)))
}

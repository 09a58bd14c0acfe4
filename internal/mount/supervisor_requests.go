package mount

import (
	"math"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

const (
	// nodeDirectoryID is that of the directory of [supervisor.NodeDirectoryPrefix]. No alias has it.
	nodeDirectoryID = math.MaxUint64
	// nodeDirectoryTimeout is long because a lookup of the directory waits for the root's lock, and one of an entry discards other replies.
	nodeDirectoryTimeout = 10 * 365 * 24 * time.Hour
)

// serveSupervisorRequest answers the requests with which the supervisor gets descriptors of the kernel's inodes, and that of [IsDiscarded].
// They need no session. It returns the size of the reply in worker.output, or 0 for any other request.
func (worker *worker) serveSupervisorRequest(header *fuse.InHeader, size int) int {
	var name string
	if header.Opcode == fusedev.OpcodeLookup && (header.NodeId == fuse.FUSE_ROOT_ID || header.NodeId == nodeDirectoryID) {
		name = worker.getLookupName(size)
	}
	directory := fuse.Attr{Ino: nodeDirectoryID, Mode: syscall.S_IFDIR | 0o500, Nlink: 1, Owner: fuse.Owner{Uid: worker.cache.ownUID}}
	switch {
	case header.Opcode == fusedev.OpcodeOpen && isSupervisorThread(header.Pid):
		// No open file has the number 0.
		return encodeReply(worker, header, fuse.OpenOut{OpenFlags: fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH})
	case worker.isDiscarded.Load() && isDiscardQuery(header, worker.input[:size]):
		return encodeReply(worker, header, fuse.GetXAttrOut{})
	case header.Opcode == fusedev.OpcodeFsync && worker.prefix.FileHandle == 0:
		return worker.encodeStatus(header.Unique, fuse.OK)
	case header.NodeId == fuse.FUSE_ROOT_ID && strings.HasPrefix(name, supervisor.NodeDirectoryPrefix) && isSupervisorThread(header.Pid):
		entry := fuse.EntryOut{NodeId: nodeDirectoryID, Attr: directory}
		entry.SetEntryTimeout(nodeDirectoryTimeout)
		entry.SetAttrTimeout(nodeDirectoryTimeout)
		return encodeReply(worker, header, entry)
	case header.NodeId != nodeDirectoryID || !fusedev.GetOperation(header.Opcode).NeedsSession():
		return 0
	case header.Opcode == fusedev.OpcodeGetAttr:
		return encodeReply(worker, header, fuse.AttrOut{Attr: directory})
	case header.Opcode == fusedev.OpcodeLookup && isSupervisorThread(header.Pid):
		nodeID, _ := strconv.ParseUint(name, 10, 64) // No open file has the node ID 0.
		inode := worker.cache.getIdentity(nodeID)
		if !worker.cache.pages.isOpen(inode) {
			return worker.encodeStatus(header.Unique, fuse.ENOENT)
		}
		worker.cache.attributes.discardReplies(inode)
		entry := fuse.EntryOut{NodeId: nodeID, Attr: fuse.Attr{Ino: uint64(worker.aliases.GetInode(inode)), Mode: syscall.S_IFREG, Nlink: 1}}
		entry.SetEntryTimeout(nodeDirectoryTimeout)
		return encodeReply(worker, header, entry)
	}
	return worker.encodeStatus(header.Unique, fuse.ENOTSUP)
}

// getLookupName returns the name in the LOOKUP of size bytes in worker.input.
func (worker *worker) getLookupName(size int) string {
	return string(worker.input[unsafe.Sizeof(fuse.InHeader{}) : size-1])
}

// encodeReply returns the size of a successful reply in worker.output.
func encodeReply[Body any](worker *worker, header *fuse.InHeader, body Body) int {
	size := fusedev.OutHeaderSize + int(unsafe.Sizeof(body))
	*(*fuse.OutHeader)(unsafe.Pointer(&worker.output[0])) = fuse.OutHeader{Length: uint32(size), Unique: header.Unique}
	*(*Body)(unsafe.Pointer(&worker.output[fusedev.OutHeaderSize])) = body
	return size
}

package snapshotfs

import (
	"context"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
)

const (
	// cacheTimeout is how long the kernel keeps the names and attributes within a snapshot.
	cacheTimeout = time.Hour
	blockSize    = 4096
	sectorSize   = 512
)

// node is an inode of one snapshot.
type node struct {
	fs.Inode
	*fileSystem
	snapshot  *client.Snapshot
	described *client.SnapshotInode
}

var (
	_ fs.NodeGetattrer      = (*node)(nil)
	_ fs.NodeLookuper       = (*node)(nil)
	_ fs.NodeOpener         = (*node)(nil)
	_ fs.NodeOpendirHandler = (*node)(nil)
	_ fs.NodeReadlinker     = (*node)(nil)
	_ fs.NodeGetxattrer     = (*node)(nil)
	_ fs.NodeListxattrer    = (*node)(nil)
	_ fs.NodeStatfser       = (*node)(nil)
	_ fs.FileReader         = openFile{}
	_ fs.FileLseeker        = openFile{}
)

// getInodeNumber returns st_ino. It is unique within a snapshot, and differs
// between two snapshots of one file, which diff and cp would otherwise take for the same.
func getInodeNumber(snapshot *client.Snapshot, inode client.Inode) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return uint64(inode) ^ snapshot.Number*oddMultiplier
}

// newChild returns the node of described, and fills out.
func (fileSystem *fileSystem) newChild(
	ctx context.Context, parent *fs.Inode, snapshot *client.Snapshot, described *client.SnapshotInode, out *fuse.EntryOut,
) *fs.Inode {
	child := &node{fileSystem: fileSystem, snapshot: snapshot, described: described}
	child.fillAttributes(&out.Attr)
	out.SetEntryTimeout(cacheTimeout)
	out.SetAttrTimeout(cacheTimeout)
	return parent.NewInode(ctx, child, fs.StableAttr{
		Mode: described.Mode, Ino: getInodeNumber(snapshot, described.Inode), Gen: snapshot.Number,
	})
}

func (n *node) fillAttributes(out *fuse.Attr) {
	attributes := &n.described.Attributes
	out.Mode, out.Uid, out.Gid, out.Nlink = attributes.Mode, attributes.UID, attributes.GID, attributes.LinkCount
	out.Size, out.Rdev = attributes.Size, uint32(attributes.Device)
	out.Blocks, out.Blksize = (attributes.AllocatedSize+sectorSize-1)/sectorSize, maxReadSize
	out.SetTimes(&attributes.AccessTime, &attributes.ModifyTime, &attributes.ChangeTime)
}

func (n *node) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	n.fillAttributes(&out.Attr)
	out.SetTimeout(cacheTimeout)
	return 0
}

func (n *node) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	return describeFileSystem(out)
}

func (n *node) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	found, err := n.snapshot.DescribeEntries(n.ctx, n.described.Inode, []string{name})
	if err != nil {
		return nil, n.convertError(err)
	}
	if found[0] == nil {
		return nil, syscall.ENOENT
	}
	return n.newChild(ctx, &n.Inode, n.snapshot, found[0], out), 0
}

func (n *node) Readlink(context.Context) ([]byte, syscall.Errno) {
	return []byte(n.described.SymlinkTarget), 0
}

// copyValue implements the sizes and errors of getxattr and listxattr.
func copyValue(buffer, value []byte) (uint32, syscall.Errno) {
	if copy(buffer, value) < len(value) {
		return uint32(len(value)), syscall.ERANGE
	}
	return uint32(len(value)), 0
}

func (n *node) Getxattr(_ context.Context, name string, buffer []byte) (uint32, syscall.Errno) {
	value, isPresent := n.described.Xattrs[name]
	if !isPresent {
		return 0, syscall.ENODATA
	}
	return copyValue(buffer, value)
}

func (n *node) Listxattr(_ context.Context, buffer []byte) (uint32, syscall.Errno) {
	var names []byte
	for _, name := range slices.Sorted(maps.Keys(n.described.Xattrs)) {
		names = append(append(names, name...), 0)
	}
	return copyValue(buffer, names)
}

func (n *node) Open(_ context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	if flags&syscall.O_ACCMODE != syscall.O_RDONLY {
		return nil, 0, syscall.EROFS
	}
	return openFile{n.fileSystem, n.snapshot.OpenFile(&n.described.Description)}, fuse.FOPEN_KEEP_CACHE, 0
}

type openFile struct {
	*fileSystem
	file *client.SnapshotFile
}

func (opened openFile) Read(_ context.Context, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	count, err := opened.file.ReadAt(opened.ctx, buffer, offset)
	if err != nil {
		return nil, opened.convertError(err)
	}
	return fuse.ReadResultData(buffer[:count]), 0
}

// Lseek gets only SEEK_DATA and SEEK_HOLE.
func (opened openFile) Lseek(_ context.Context, offset uint64, whence uint32) (uint64, syscall.Errno) {
	position, err := opened.file.SeekSparse(opened.ctx, int64(offset), whence == unix.SEEK_DATA)
	return uint64(position), opened.convertError(err)
}

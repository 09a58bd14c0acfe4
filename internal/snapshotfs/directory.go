package snapshotfs

import (
	"cmp"
	"context"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
)

// describedPageSize is the number of entries whose inodes a listing reads at once.
const describedPageSize = 256

// dotNames precede the entries of a listing.
var dotNames = [...]string{".", ".."}

// openDirectory is a listing. go-fuse serializes its calls.
type openDirectory struct {
	directory *node
	// entries are those that have been loaded, in order of name. isEnd means that they are all.
	entries []client.DirectoryEntry
	isEnd   bool
	// offset counts dotNames and then entries.
	offset int
	// described has the inodes of the entries from describedStart on.
	described      []*client.SnapshotInode
	describedStart int
}

var (
	_ fs.FileReaddirenter = (*openDirectory)(nil)
	_ fs.FileSeekdirer    = (*openDirectory)(nil)
	_ fs.FileLookuper     = (*openDirectory)(nil)
)

func (n *node) OpendirHandle(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return &openDirectory{directory: n}, 0, 0
}

func (listing *openDirectory) Seekdir(_ context.Context, offset uint64) syscall.Errno {
	if int(offset) < 0 {
		return syscall.EINVAL
	}
	listing.offset = int(offset)
	return 0
}

func (listing *openDirectory) Readdirent(context.Context) (*fuse.DirEntry, syscall.Errno) {
	directory, index := listing.directory, listing.offset-len(dotNames)
	for index >= len(listing.entries) && !listing.isEnd {
		afterName := ""
		if count := len(listing.entries); count > 0 {
			afterName = listing.entries[count-1].Name
		}
		page, isEnd, err := directory.snapshot.ReadDirectory(directory.ctx, directory.described.Inode, afterName)
		if err != nil {
			return nil, directory.convertError(err)
		}
		listing.entries, listing.isEnd = append(listing.entries, page...), isEnd
	}
	var entry client.DirectoryEntry
	switch {
	case index >= len(listing.entries):
		return nil, 0
	case index >= 0:
		entry = listing.entries[index]
	default:
		inodes := [len(dotNames)]client.Inode{directory.described.Inode, cmp.Or(directory.described.Parent, client.RootInode)}
		entry = client.DirectoryEntry{Name: dotNames[listing.offset], Inode: inodes[listing.offset], Type: syscall.S_IFDIR}
	}
	listing.offset++
	return &fuse.DirEntry{
		Name: entry.Name, Mode: entry.Type, Ino: getInodeNumber(directory.snapshot, entry.Inode), Off: uint64(listing.offset),
	}, 0
}

// Lookup serves READDIRPLUS, for a name that Readdirent has returned.
func (listing *openDirectory) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	directory := listing.directory
	index, _ := slices.BinarySearchFunc(listing.entries, name, func(entry client.DirectoryEntry, name string) int {
		return cmp.Compare(entry.Name, name)
	})
	if index < listing.describedStart || index >= listing.describedStart+len(listing.described) {
		var inodes []client.Inode
		for _, entry := range listing.entries[index:min(index+describedPageSize, len(listing.entries))] {
			inodes = append(inodes, entry.Inode)
		}
		described, err := directory.snapshot.DescribeInodes(directory.ctx, inodes)
		if err != nil {
			return nil, directory.convertError(err)
		}
		listing.described, listing.describedStart = described, index
	}
	described := listing.described[index-listing.describedStart]
	if described == nil {
		return nil, syscall.EIO
	}
	return directory.newChild(ctx, &directory.Inode, directory.snapshot, described, out), 0
}

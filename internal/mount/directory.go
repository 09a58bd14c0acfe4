package mount

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
)

// dotEntryCount is the number of offsets that "." and ".." take before the names of a listing.
const dotEntryCount = 2

type openDirectory struct {
	inode client.Inode
	// mutex serializes the use of listing.
	mutex   sync.Mutex
	listing *client.Listing
	// isEmpty is set if the current pass found no name.
	isEmpty bool
}

// directoryTable holds the open directories.
type directoryTable struct {
	mutex sync.Mutex
	// lastNumber starts at random, so that numbers differ from those of previous daemons.
	lastNumber  uint64
	directories map[uint64]*openDirectory
}

func newDirectoryTable() *directoryTable {
	return &directoryTable{lastNumber: rand.Uint64() >> 1, directories: make(map[uint64]*openDirectory)}
}

func (handler *handler) OpenDir(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	inode := handler.getInode(input.NodeId)
	directory := &openDirectory{inode: inode, listing: handler.inodes.OpenDirectory(inode)}
	table := handler.directories
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.lastNumber++
	out.Fh = table.lastNumber
	table.directories[out.Fh] = directory
	return fuse.OK
}

func (handler *handler) ReleaseDir(input *fuse.ReleaseIn) {
	table := handler.directories
	table.mutex.Lock()
	defer table.mutex.Unlock()
	delete(table.directories, input.Fh)
}

// getOpenDirectory returns nil in the middle of a listing that a previous daemon started.
func (handler *handler) getOpenDirectory(input *fuse.ReadIn) *openDirectory {
	table := handler.directories
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.directories[input.Fh] == nil && input.Offset == 0 {
		inode := handler.getInode(input.NodeId)
		table.directories[input.Fh] = &openDirectory{inode: inode, listing: handler.inodes.OpenDirectory(inode)}
	}
	return table.directories[input.Fh]
}

func (handler *handler) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return handler.listDirectory(input, false, out.AddDirEntry)
}

func (handler *handler) ReadDirPlus(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return handler.listDirectory(input, true, func(entry fuse.DirEntry) bool {
		entryOut := out.AddDirLookupEntry(entry)
		if entryOut != nil && entry.Off > dotEntryCount && !isAlias(client.Inode(input.NodeId)) {
			handler.fillListedEntry(handler.getName(input.NodeId, entry.Name), client.Inode(entry.Ino), entryOut)
		}
		return entryOut != nil
	})
}

// fillListedEntry saves the kernel a lookup if the name is leased and needs no special handling. Otherwise the node ID stays 0.
func (handler *handler) fillListedEntry(name client.Name, inode client.Inode, out *fuse.EntryOut) {
	entry, isLeased := handler.inodes.LookupCached(name.Directory, name.Name)
	if !isLeased || entry.Inode != inode || handler.cache.beginRefresh(&handler.reply, inode, &entry.Attributes) != nil {
		return
	}
	if handler.aliases.findAlias(name) != 0 || handler.cache.isRenameSource(name) || entry.IsDirectory() && handler.tree.mayBeElsewhere(inode, name) {
		return
	}
	timeout := handler.cache.grantEntry(&handler.reply, name, &entry)
	if timeout == 0 {
		return
	}
	if entry.IsDirectory() {
		if _, isClaimed := handler.tree.claimPosition(inode, name); !isClaimed {
			return
		}
	}
	handler.fillEntry(inode, &entry, out)
	out.SetEntryTimeout(timeout)
	handler.recordName(name, inode, timeout)
}

// listDirectory passes the entries from input.Offset on to add, until that reports a full reply or a batch ends.
func (handler *handler) listDirectory(input *fuse.ReadIn, withAttributes bool, add func(entry fuse.DirEntry) bool) fuse.Status {
	directory := handler.getOpenDirectory(input)
	if directory == nil {
		return fuse.EIO
	}
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if input.Offset == dotEntryCount && directory.isEmpty {
		// Reading from the first name again would start another pass.
		return fuse.OK
	}
	// Reading comes first, because a reply that has referenced nodes must not fail.
	offset := max(input.Offset, dotEntryCount)
	entries, err := directory.listing.Read(handler.ctx, offset-dotEntryCount, withAttributes)
	if err != nil {
		return getStatus(err)
	}
	if input.Offset < dotEntryCount {
		directory.isEmpty = len(entries) == 0
		_, parent := handler.cache.getModeAndParent(handler.cache.getIdentity(input.NodeId))
		dots := [dotEntryCount]fuse.DirEntry{
			{Name: ".", Ino: uint64(directory.inode), Mode: syscall.S_IFDIR, Off: 1},
			{Name: "..", Ino: uint64(cmp.Or(parent, directory.inode)), Mode: syscall.S_IFDIR, Off: 2},
		}
		for _, dot := range dots[input.Offset:] {
			if !add(dot) {
				return fuse.OK
			}
		}
	}
	for _, entry := range entries {
		offset++
		if !add(fuse.DirEntry{Name: entry.Name, Ino: uint64(entry.Inode), Mode: entry.Type, Off: offset}) {
			break
		}
	}
	return fuse.OK
}

// FsyncDir commits the creates that are still buffered. Every other change of a directory is durable when it returns.
func (handler *handler) FsyncDir(_ <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	return getStatus(handler.inodes.SyncDirectory(handler.ctx, handler.getInode(input.NodeId)))
}

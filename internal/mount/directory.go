package mount

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

const (
	// dotEntryCount is the number of offsets that "." and ".." take before the names of a listing.
	dotEntryCount = 2
	// maxListingCount bounds the open directories that keep their current page. The others fetch it again.
	maxListingCount = 128
)

type openDirectory struct {
	// identity is the node through which inode was opened.
	inode, identity client.Inode
	// mu serializes the reads, and guards offsets.
	mu      sync.Mutex
	offsets offsetTable
}

// directoryTable holds the open directories.
type directoryTable struct {
	offsetMemory atomic.Int64
	prefixes     *prefixStore

	mu sync.Mutex
	// lastNumber starts at random, so that numbers differ from those of previous daemons.
	lastNumber  uint64
	directories map[uint64]*openDirectory
	listings    *simplelru.LRU[uint64, *client.Listing]
}

func newDirectoryTable(shared *supervisor.HandleTable) *directoryTable {
	listings, _ := simplelru.NewLRU[uint64, *client.Listing](maxListingCount, nil) // It fails only for a size below 1.
	return &directoryTable{prefixes: newPrefixStore(shared), lastNumber: rand.Uint64() >> 1, directories: make(map[uint64]*openDirectory), listings: listings}
}

func (table *directoryTable) addLocked(number uint64, inode, identity client.Inode) {
	added := &openDirectory{inode: inode, identity: identity, offsets: offsetTable{totalMemory: &table.offsetMemory}}
	added.offsets.attachStore(table.prefixes, number)
	table.directories[number] = added
}

func (table *directoryTable) isOpenThroughOtherNode(inode, identity client.Inode) bool {
	table.mu.Lock()
	defer table.mu.Unlock()
	for _, directory := range table.directories {
		if directory.inode == inode && directory.identity != identity {
			return true
		}
	}
	return false
}

func (handler *handler) OpenDir(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	table, inode, identity := handler.directories, handler.getInode(input.NodeId), handler.cache.getIdentity(input.NodeId)
	if err := handler.checkOtherNodes(inode, identity); err != nil {
		return getStatus(err)
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	table.lastNumber++
	out.Fh = table.lastNumber
	if err := handler.references.addReferences(handler.inodes, referenceKey{directoryHandle: out.Fh}, inode, 1); err != nil {
		return getStatus(err)
	}
	table.addLocked(out.Fh, inode, identity)
	handler.cache.names.releaseKernelRetry(input.Pid)
	return fuse.OK
}

// ReleaseDir follows the last read of the directory.
func (handler *handler) ReleaseDir(input *fuse.ReleaseIn) {
	handler.references.removeReferences(referenceKey{directoryHandle: input.Fh}, 1, nil)
	table := handler.directories
	table.mu.Lock()
	released := table.directories[input.Fh]
	delete(table.directories, input.Fh)
	table.listings.Remove(input.Fh)
	table.mu.Unlock()
	defer table.prefixes.removeDirectory(input.Fh)
	if released != nil {
		released.mu.Lock()
		defer released.mu.Unlock()
		released.offsets.close()
	}
}

// getOpenDirectory also continues a listing that a previous daemon started.
func (handler *handler) getOpenDirectory(input *fuse.ReadIn) (*openDirectory, *client.Listing) {
	table := handler.directories
	table.mu.Lock()
	defer table.mu.Unlock()
	if table.directories[input.Fh] == nil {
		table.addLocked(input.Fh, handler.getInode(input.NodeId), handler.cache.getIdentity(input.NodeId))
	}
	directory := table.directories[input.Fh]
	listing, isKept := table.listings.Get(input.Fh)
	if !isKept {
		listing = handler.inodes.OpenDirectory(directory.inode)
		table.listings.Add(input.Fh, listing)
	}
	return directory, listing
}

func (handler *handler) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return handler.listDirectory(input, false, out.AddDirEntry)
}

// ReadDirPlus fetches the attributes for the lookups that follow, and gives the kernel none: every node ID stays 0.
//
// parse_dirplusfile starts the timeouts of an entry only after it has copied the entry to the caller's buffer.
// That page fault can outlast any lease, and no request shows when it has ended.
func (handler *handler) ReadDirPlus(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return handler.listDirectory(input, true, func(entry fuse.DirEntry) bool { return out.AddDirLookupEntry(entry) != nil })
}

// listDirectory passes the entries from input.Offset on to add, until that reports a full reply or a batch ends.
func (handler *handler) listDirectory(input *fuse.ReadIn, withAttributes bool, add func(entry fuse.DirEntry) bool) fuse.Status {
	if input.Offset == endOffset {
		return fuse.OK
	}
	directory, listing := handler.getOpenDirectory(input)
	directory.mu.Lock()
	defer directory.mu.Unlock()
	afterName, isKnown := directory.offsets.decodeOffset(input.Offset)
	if !isKnown && input.Offset > dotEntryCount {
		return fuse.EINVAL
	}
	// Reading comes first, because a reply that has referenced nodes must not fail.
	entries, isEnd, err := listing.ReadAfter(handler.ctx, afterName, withAttributes)
	if err != nil {
		return getStatus(err)
	}
	if input.Offset < dotEntryCount {
		_, parent := handler.cache.attributes.getModeAndParent(handler.cache.getIdentity(input.NodeId))
		dots := [dotEntryCount]fuse.DirEntry{
			{Name: ".", Ino: uint64(directory.inode), Mode: syscall.S_IFDIR, Off: 1},
			{Name: "..", Ino: uint64(cmp.Or(parent, directory.inode)), Mode: syscall.S_IFDIR, Off: 2},
		}
		if len(entries) == 0 {
			dots[1].Off = endOffset
		}
		for _, dot := range dots[input.Offset:] {
			if !add(dot) {
				return fuse.OK
			}
		}
	}
	for index, entry := range entries {
		var offset uint64
		switch {
		case index+1 < len(entries):
			offset = directory.offsets.encodeOffset(entry.Name, entries[index+1].Name)
		case isEnd:
			offset = endOffset
		default:
			offset = directory.offsets.encodeOffset(entry.Name, "")
		}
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

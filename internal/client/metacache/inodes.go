package metacache

import (
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxWindowCount bounds the extent windows of one inode. The oldest is dropped first.
	maxWindowCount = 256
	// extentOverhead estimates a decoded extent with its chunk reference, in bytes.
	extentOverhead = 192
)

// Window holds all extents of a file that overlap [Start, End), in order.
type Window struct {
	Start, End uint64
	Extents    []*metapb.Extent
	size       int64
}

// Inode is an immutable snapshot of one version of an inode.
type Inode struct {
	Attributes *metapb.Attributes
	windows    []Window
	xattrs     []*metapb.Xattr
}

// NewInode returns the snapshot that fact describes.
func NewInode(fact *metapb.InodeState) *Inode {
	inode := &Inode{Attributes: fact.GetAttributes()}
	if fact.GetExtentsStart() < fact.GetExtentsEnd() {
		window := Window{Start: fact.GetExtentsStart(), End: fact.GetExtentsEnd(), Extents: fact.GetExtents()}
		for _, extent := range window.Extents {
			window.size += extentOverhead + int64(len(extent.GetInlineData()))
		}
		inode.windows = []Window{window}
	}
	return inode
}

// FindWindow returns a known window that contains offset. Beyond the end of the file that is an empty one.
func (inode *Inode) FindWindow(offset uint64) (Window, bool) {
	if size := inode.Attributes.GetSize(); offset >= size {
		return Window{Start: size, End: ^uint64(0)}, true
	}
	for _, window := range slices.Backward(inode.windows) {
		if window.Start <= offset && offset < window.End {
			return window, true
		}
	}
	return Window{}, false
}

// GetXattrs returns the extended attributes if they are known.
func (inode *Inode) GetXattrs() ([]*metapb.Xattr, bool) {
	return inode.xattrs, inode.xattrs != nil || inode.Attributes.GetXattrCount() == 0
}

// WithXattrs returns a copy of the snapshot that includes all its extended attributes.
func (inode *Inode) WithXattrs(xattrs []*metapb.Xattr) *Inode {
	extended := *inode
	extended.xattrs = xattrs
	return &extended
}

// IsDirectory reports whether the inode is a directory.
func (inode *Inode) IsDirectory() bool {
	return inode.Attributes.GetMode()&syscall.S_IFMT == syscall.S_IFDIR
}

func (inode *Inode) getSize() int64 {
	size := int64(len(inode.Attributes.GetSymlinkTarget())) + entryOverhead
	for _, window := range inode.windows {
		size += window.size
	}
	for _, xattr := range inode.xattrs {
		size += extentOverhead + int64(len(xattr.GetName())+len(xattr.GetValue()))
	}
	return size
}

// inherit adds the extents and extended attributes of previous, which has the same version.
func (inode *Inode) inherit(previous *Inode) {
	inode.xattrs = previous.xattrs
	if len(inode.windows) == 0 {
		inode.windows = previous.windows
		return
	}
	added := inode.windows[0]
	kept := slices.DeleteFunc(slices.Clone(previous.windows), func(window Window) bool {
		return added.Start <= window.Start && window.End <= added.End
	})
	kept = append(kept, added)
	inode.windows = kept[max(0, len(kept)-maxWindowCount):]
}

// InodeView is a cached inode.
type InodeView struct {
	*Inode
	Validity
	// Index is the log index that the snapshot reflects.
	Index uint64
	// IsRecalled is set while the snapshot's successor waits for this client's acknowledgement.
	IsRecalled bool
	// TimesValidUntil is ValidUntil for the times and the link count. Those of a directory also need the lease on its listing.
	TimesValidUntil time.Time
}

// LacksTimes reports whether the view is of a directory whose times and link count no lease covers.
func (view InodeView) LacksTimes() bool {
	return view.Inode != nil && view.IsDirectory() && view.TimesValidUntil.IsZero()
}

// GetInode returns the cached snapshot of inode, however old.
func (cache *Cache) GetInode(inode volume.InodeID) (InodeView, bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cached, isCached := cache.entries.Get(volume.InodeKey(inode))
	if !isCached {
		return InodeView{}, false
	}
	view := InodeView{
		Inode:      cached.inode,
		Validity:   cached.origin.getValidity(),
		Index:      cached.origin.Index,
		IsRecalled: !getExpiry(cached.recalledLease).IsZero(),
	}
	view.TimesValidUntil = view.ValidUntil
	if cached.inode.IsDirectory() {
		if listingExpiry := getExpiry(cached.listingLease); listingExpiry.Before(view.ValidUntil) {
			view.TimesValidUntil = listingExpiry
		}
	}
	return view, true
}

func (cache *Cache) installInodeLocked(fact *metapb.InodeState, origin Origin) {
	attributes := fact.GetAttributes()
	key := volume.InodeKey(volume.InodeID(attributes.GetInode()))
	installed := &entry{
		origin:       origin.withGrant(fact.GetIsLeased()),
		inode:        NewInode(fact),
		listingLease: origin.withGrant(fact.GetIsListingLeased()).Lease,
	}
	if cached, isCached := cache.entries.Peek(key); isCached {
		previous := cached.inode.Attributes
		if previous.GetVersion() > attributes.GetVersion() || previous.GetContentVersion() > attributes.GetContentVersion() {
			return
		}
		if previous.GetVersion() == attributes.GetVersion() {
			installed.origin = cached.origin.merge(installed.origin)
			installed.inode.inherit(cached.inode)
			installed.recalledLease = cached.recalledLease
			if installed.listingLease == nil && previous.GetContentVersion() == attributes.GetContentVersion() {
				installed.listingLease = cached.listingLease
			}
		}
	}
	if installed.inode.IsDirectory() {
		cache.observeDirectoryLocked(fact)
	}
	if fact.GetIsBusy() {
		cache.useHistoryLocked(key.Inode).recordBusy(time.Now())
	}
	cache.storeLocked(key, installed, installed.inode.getSize())
}

// StoreXattrs adds xattrs to the cached snapshot of the version in attributes, if there is one.
func (cache *Cache) StoreXattrs(attributes *metapb.Attributes, xattrs []*metapb.Xattr) {
	key := volume.InodeKey(volume.InodeID(attributes.GetInode()))
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if cached, isCached := cache.entries.Peek(key); isCached && cached.inode.Attributes.GetVersion() == attributes.GetVersion() {
		cached.inode = cached.inode.WithXattrs(xattrs)
		cache.storeLocked(key, cached, cached.inode.getSize())
	}
}

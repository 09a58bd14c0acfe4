package metacache

import (
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// listingEntryOverhead is the size of a ListingEntry apart from its name, in bytes.
const listingEntryOverhead = 40

// NameView is a cached name.
type NameView struct {
	Validity
	// Inode is 0 if the name is absent.
	Inode volume.InodeID
	// Type holds the S_IFMT bits of the inode's mode.
	Type uint32
	// IsDirectoryBusy is set if other clients changed the directory recently, and may change this name next.
	// That is not expected of a subdirectory that has kept its name for busyDuration, and every path below it depends on it.
	IsDirectoryBusy bool
}

// GetName returns the cached fact of a KindName key, however old.
func (cache *Cache) GetName(key volume.Key) (NameView, bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cached, isCached := cache.entries.Get(key)
	if !isCached {
		return NameView{}, false
	}
	view := NameView{Validity: cached.origin.getValidity(), Inode: volume.InodeID(cached.name.GetInode()), Type: cached.name.GetType()}
	if directory, isCached := cache.entries.Peek(volume.InodeKey(key.Inode)); isCached {
		now := time.Now()
		isSettled := view.Type == syscall.S_IFDIR && now.Sub(cached.nameTime) >= busyDuration
		view.IsDirectoryBusy = now.Before(directory.busyUntil) && !isSettled
	}
	return view, true
}

func (cache *Cache) installNameLocked(fact *metapb.NameFact, origin Origin) {
	key := volume.NameKey(volume.InodeID(fact.GetDirectory()), string(fact.GetEntry().GetName()))
	origin = origin.withGrant(fact.GetIsLeased())
	nameTime := origin.Stamp.Time
	if cached, isCached := cache.entries.Peek(key); isCached {
		if cached.name.GetInode() == fact.GetEntry().GetInode() {
			origin, nameTime = cached.origin.merge(origin), cached.nameTime
		} else if cached.origin.Index > origin.Index {
			return
		}
	}
	cache.storeLocked(key, &entry{origin: origin, name: fact.GetEntry(), nameTime: nameTime}, int64(len(key.Name)))
}

// ListingEntry is one name of a directory.
type ListingEntry struct {
	Name  string
	Inode volume.InodeID
	Type  uint32
}

// Size returns the memory of the entry, in bytes.
func (entry ListingEntry) Size() int64 { return listingEntryOverhead + int64(len(entry.Name)) }

type listing struct {
	contentVersion uint64
	entries        []ListingEntry
	hasInodes      bool
}

// MaxListingSize returns the size in bytes above which a listing is not cached.
func (cache *Cache) MaxListingSize() int64 { return cache.capacity / 8 }

// StoreListing records all entries that directory had at contentVersion, and takes ownership of them.
// hasInodes says that the inodes of the entries were fetched with them.
func (cache *Cache) StoreListing(directory volume.InodeID, contentVersion uint64, entries []ListingEntry, hasInodes bool) {
	var size int64
	for _, listed := range entries {
		size += listed.Size()
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.storeLocked(volume.ListingKey(directory), &entry{listing: &listing{contentVersion, entries, hasInodes}}, size)
}

// GetListing returns the immutable entries of directory if a lease proves them current. With needsInodes
// it ignores a listing that was fetched without inodes, since one more pass is cheaper than a lookup of each.
func (cache *Cache) GetListing(directory volume.InodeID, needsInodes bool) ([]ListingEntry, bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	inode, isCached := cache.entries.Get(volume.InodeKey(directory))
	if !isCached || getExpiry(inode.listingLease).IsZero() {
		return nil, false
	}
	cached, isCached := cache.entries.Get(volume.ListingKey(directory))
	if !isCached || cached.listing.contentVersion != inode.inode.Attributes.GetContentVersion() || needsInodes && !cached.listing.hasInodes {
		return nil, false
	}
	return cached.listing.entries, true
}

package metacache

import (
	"slices"
	"strings"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// listingEntryOverhead is the size of a ListingEntry apart from its name, in bytes.
const listingEntryOverhead = 40

// NewListingEntries returns the names of a page.
func NewListingEntries(page *metapb.Response) []ListingEntry {
	entries := make([]ListingEntry, len(page.GetNames()))
	for index, fact := range page.GetNames() {
		entry := fact.GetEntry()
		entries[index] = ListingEntry{Name: string(entry.GetName()), Inode: volume.InodeID(entry.GetInode()), Type: entry.GetType()}
	}
	return entries
}

// GetListedVersion returns the content version of the directory that page lists.
func GetListedVersion(page *metapb.Response, directory volume.InodeID) uint64 {
	for _, fact := range page.GetInodes() {
		if fact.GetAttributes().GetInode() == uint64(directory) {
			return fact.GetAttributes().GetContentVersion()
		}
	}
	return 0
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
	current := cache.getLeasedListingLocked(directory)
	if current == nil || needsInodes && !current.hasInodes {
		return nil, false
	}
	return current.entries, true
}

func (cache *Cache) getLeasedListingLocked(directory volume.InodeID) *listing {
	inode, isCached := cache.entries.Get(volume.InodeKey(directory))
	if !isCached || getExpiry(inode.listingLease).IsZero() {
		return nil
	}
	cached, isCached := cache.entries.Get(volume.ListingKey(directory))
	if !isCached || cached.listing.contentVersion != inode.inode.Attributes.GetContentVersion() {
		return nil
	}
	return cached.listing
}

// ProveAbsence reports whether a leased listing lacks the name in key, and when that was last asked.
// The name has no lease of its own: the invalidation of a listing does not say which names changed.
func (cache *Cache) ProveAbsence(key volume.Key) (previousTime time.Time, isAbsent bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	current := cache.getLeasedListingLocked(key.Inode)
	if current == nil {
		return time.Time{}, false
	}
	if _, isListed := slices.BinarySearchFunc(current.entries, key.Name, func(listed ListingEntry, name string) int {
		return strings.Compare(listed.Name, name)
	}); isListed {
		return time.Time{}, false
	}
	cached, isCached := cache.entries.Peek(key)
	if !isCached {
		// Without an origin, the entry answers no read.
		cached = &entry{name: &metapb.DirectoryEntry{Name: []byte(key.Name)}}
		cache.storeLocked(key, cached, int64(len(key.Name)))
	}
	previousTime, cached.listedAbsenceTime = cached.listedAbsenceTime, time.Now()
	return previousTime, true
}

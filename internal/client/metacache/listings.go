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
	// Until isComplete, entries are the pages so far, and size is their memory.
	isComplete bool
	size       int64
}

// MaxListingSize returns the size in bytes above which a listing is not cached.
func (cache *Cache) MaxListingSize() int64 { return cache.capacity / 8 }

// ListingPage is the entries that follow AfterName in one version of a directory.
type ListingPage struct {
	ContentVersion uint64
	AfterName      string
	Entries        []ListingEntry
	IsEnd          bool
	// HasInodes says that the inodes of the entries were fetched with them.
	HasInodes bool
}

// StoreListingPage collects the pages of directory, as long as they are consecutive and of one version.
// An unfinished listing is part of the cache, so all scans of a directory share one and the capacity bounds them.
func (cache *Cache) StoreListingPage(directory volume.InodeID, page ListingPage) {
	key := volume.ListingKey(directory)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	collected := &listing{contentVersion: page.ContentVersion, hasInodes: page.HasInodes}
	if page.AfterName != "" {
		cached, isCached := cache.entries.Peek(key)
		if !isCached || !cached.listing.isContinuedBy(page) {
			return
		}
		collected = cached.listing
	}
	for _, listed := range page.Entries {
		collected.size += listed.Size()
	}
	if collected.size > cache.MaxListingSize() {
		cache.entries.Remove(key)
		return
	}
	collected.entries, collected.isComplete = append(collected.entries, page.Entries...), page.IsEnd
	cache.storeLocked(key, &entry{listing: collected}, collected.size)
}

func (collected *listing) isContinuedBy(page ListingPage) bool {
	count := len(collected.entries)
	return !collected.isComplete && collected.contentVersion == page.ContentVersion && count > 0 && collected.entries[count-1].Name == page.AfterName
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
	if !isCached || !cached.listing.isComplete || cached.listing.contentVersion != inode.inode.Attributes.GetContentVersion() {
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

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

// collectionTimeout is how long after its last page a listing is not replaced by the first page of another version.
const collectionTimeout = 5 * time.Second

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

func compareNames(left, right ListingEntry) int { return strings.Compare(left.Name, right.Name) }

type listing struct {
	contentVersion uint64
	// isMixed is set if the pages are of several versions. No lease then proves the entries current.
	isMixed bool
	// index is the log index of the oldest page. Each name that has not changed since is as in entries.
	index     uint64
	entries   []ListingEntry
	hasInodes bool
	// Until isComplete, entries are the pages so far, and size is their memory.
	isComplete bool
	size       int64
	// storeTime is when the last page was added.
	storeTime time.Time
}

// MaxListingSize returns the size in bytes above which a listing is not cached.
func (cache *Cache) MaxListingSize() int64 { return cache.capacity / 8 }

// ListingPage is the entries that follow AfterName in one version of a directory.
type ListingPage struct {
	ContentVersion uint64
	// Index is the log index that the page reflects.
	Index     uint64
	AfterName string
	Entries   []ListingEntry
	IsEnd     bool
	// HasInodes says that the inodes of the entries were fetched with them.
	HasInodes bool
}

// StoreListingPage collects the pages of directory, as long as they are consecutive. The entries must not change afterwards.
// An unfinished listing is part of the cache, so all scans of a directory share one and the capacity bounds them.
func (cache *Cache) StoreListingPage(directory volume.InodeID, page ListingPage) {
	key := volume.ListingKey(directory)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	collected := &listing{contentVersion: page.ContentVersion, index: page.Index, hasInodes: page.HasInodes}
	switch cached, isCached := cache.entries.Peek(key); {
	case page.AfterName == "":
		// Overlapping scans of a changing directory would otherwise restart the collection without end, and never get a base.
		if isCached && !page.IsEnd && cached.listing.contentVersion != page.ContentVersion && time.Since(cached.listing.storeTime) < collectionTimeout {
			return
		}
	case !isCached || !cached.listing.isContinuedBy(page):
		return
	default:
		collected = cached.listing
		collected.index, collected.isMixed = min(collected.index, page.Index), collected.isMixed || collected.contentVersion != page.ContentVersion
	}
	for _, listed := range page.Entries {
		collected.size += listed.Size()
	}
	if collected.size > cache.MaxListingSize() {
		cache.entries.Remove(key)
		return
	}
	if collected.isComplete, collected.storeTime = page.IsEnd, time.Now(); page.AfterName == "" {
		collected.entries = slices.Clip(page.Entries)
	} else {
		collected.entries = append(collected.entries, page.Entries...)
	}
	cache.storeLocked(key, &entry{listing: collected}, collected.size)
}

func (collected *listing) isContinuedBy(page ListingPage) bool {
	count := len(collected.entries)
	return !collected.isComplete && count > 0 && collected.entries[count-1].Name == page.AfterName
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

// ListingBase is an earlier listing, to which a replica can send the difference.
type ListingBase struct {
	// Index is 0 if there is none.
	Index uint64
	// IsLeased is set if each name has a lease.
	IsLeased bool
	// IsRepeated is set if the client has listed the directory before, even if only in part.
	IsRepeated bool
	entries    []ListingEntry
}

// GetListingBase returns the last complete listing of directory, however old. needsInodes is as in GetListing.
func (cache *Cache) GetListingBase(directory volume.InodeID, needsInodes bool) ListingBase {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cached, isCached := cache.entries.Get(volume.ListingKey(directory))
	if !isCached || !cached.listing.isComplete || needsInodes && !cached.listing.hasInodes {
		return ListingBase{IsRepeated: isCached}
	}
	isUnleased := func(listed ListingEntry) bool {
		name, isCached := cache.entries.Peek(volume.NameKey(directory, listed.Name))
		return !isCached || name.origin.Lease == nil || name.origin.Lease.IsVoid()
	}
	entries := cached.listing.entries
	isLeased := needsInodes && !slices.ContainsFunc(entries, isUnleased)
	return ListingBase{Index: cached.listing.index, IsLeased: isLeased, IsRepeated: true, entries: entries}
}

// Apply returns all entries of the directory, given the difference from base.
func (base ListingBase) Apply(difference []ListingEntry) []ListingEntry {
	return metapb.ApplyDifference(base.entries, difference, compareNames, func(listed ListingEntry) bool { return listed.Inode != 0 })
}

func (cache *Cache) getLeasedListingLocked(directory volume.InodeID) *listing {
	inode, isCached := cache.entries.Get(volume.InodeKey(directory))
	if !isCached || getExpiry(inode.listingLease).IsZero() {
		return nil
	}
	cached, isCached := cache.entries.Get(volume.ListingKey(directory))
	if !isCached || !cached.listing.isComplete || cached.listing.isMixed || cached.listing.contentVersion != inode.inode.Attributes.GetContentVersion() {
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
	if _, isListed := slices.BinarySearchFunc(current.entries, ListingEntry{Name: key.Name}, compareNames); isListed {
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

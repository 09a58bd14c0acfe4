package metareader

import (
	"github.com/kivane/kivo/internal/client/metacache"
	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxPrefetchCount bounds the unanswered prefetch requests.
	maxPrefetchCount = 1024
	// A quiet directory is fetched whole once lookups have missed in it minMissCount
	// times and once for each entriesPerMiss entries, which bounds the leases that go unused.
	minMissCount   = 2
	entriesPerMiss = 16
)

// PrefetchInode requests inode without waiting, unless it is cached with a grant.
func (reader *Reader) PrefetchInode(inode volume.InodeID) {
	if view, _ := reader.cache.GetInode(inode); !view.IsGranted {
		reader.prefetch(volume.InodeKey(inode), (&Query{Inode: inode}).newRequest(), reader.install)
	}
}

// RecordOutdatedUse follows a use of a directory's attributes without current times, which no
// kernel may cache. It asks for a lease on those of a directory in frequent use, without waiting.
func (reader *Reader) RecordOutdatedUse(directory volume.InodeID) {
	if reader.cache.RecordOutdatedUse(directory) {
		request := (&Query{Inode: directory}).newRequest()
		request.IsDirectoryHot = reader.cache.RecordUnleasedRequest(directory)
		reader.prefetch(volume.InodeKey(directory), request, reader.install)
	}
}

// recordMiss follows a lookup in a quiet directory of entryCount names that needed a request.
func (reader *Reader) recordMiss(directory volume.InodeID, entryCount int) {
	if !reader.cache.RecordMiss(directory, max(minMissCount, entryCount/entriesPerMiss)) {
		return
	}
	request := newPageRequest(&metapb.ReadDirectory{Directory: uint64(directory), WithInodes: true, WithExtents: true})
	reader.prefetch(volume.ListingKey(directory), request, func(reply router.Reply, stamp metacache.Stamp) {
		reader.installPage(reply, stamp)
		if page := reply.Response; page.GetIsEndOfDirectory() {
			reader.cache.StoreListingPage(directory, metacache.ListingPage{
				ContentVersion: metacache.GetListedVersion(page, directory), Index: page.GetIndex(),
				Entries: metacache.NewListingEntries(page), IsEnd: true, HasInodes: true,
			})
		}
	})
}

// prefetch sends request without waiting, unless key is being fetched or maxPrefetchCount
// requests are unanswered. A later read of key waits for the reply.
func (reader *Reader) prefetch(key volume.Key, request *metapb.Request, install func(router.Reply, metacache.Stamp)) {
	if !reader.prefetches.TryAcquire(1) {
		return
	}
	_, endFlight := reader.startFlight(key)
	if endFlight == nil {
		reader.prefetches.Release(1)
		return
	}
	request.Shard = uint32(key.Inode.Shard())
	stamp := reader.cache.NewStamp()
	reader.send(request, func(reply router.Reply) {
		install(reply, stamp)
		endFlight()
		reader.prefetches.Release(1)
	})
}

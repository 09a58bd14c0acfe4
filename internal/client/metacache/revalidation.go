package metacache

import (
	"cmp"
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// BuildRevalidation lists at most limit facts of shard whose lease is void, chosen by most recent use and grouped by directory.
func (cache *Cache) BuildRevalidation(shard volume.ShardID, limit int) *metapb.Revalidate {
	request := cache.collectVoidFacts(shard, limit)
	slices.SortStableFunc(request.Names, func(left, right *metapb.NameState) int { return cmp.Compare(left.Directory, right.Directory) })
	return request
}

func (cache *Cache) collectVoidFacts(shard volume.ShardID, limit int) *metapb.Revalidate {
	request := &metapb.Revalidate{}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	for _, key := range slices.Backward(cache.entries.Keys()) {
		if len(request.Names)+len(request.Inodes) == limit {
			break
		}
		if key.Inode.Shard() != shard {
			continue
		}
		cached, _ := cache.entries.Peek(key)
		switch {
		case !isVoid(cached.origin.Lease):
		case key.Kind == volume.KindName:
			request.Names = append(request.Names, &metapb.NameState{Directory: uint64(key.Inode), Entry: cached.name})
		default:
			version := &metapb.InodeVersion{Inode: uint64(key.Inode), Version: cached.inode.Attributes.GetVersion()}
			if cached.listingLease != nil {
				version.ContentVersion = cached.inode.Attributes.GetContentVersion()
			}
			request.Inodes = append(request.Inodes, version)
		}
	}
	return request
}

// InstallRevalidation gives lease, which may be nil, to the facts of request that
// response confirms and that are still cached. Unless the request is early, the others lose their void lease.
func (cache *Cache) InstallRevalidation(request *metapb.Revalidate, response *metapb.Response, stamp Stamp, lease Lease) {
	isConfirmed := func(index int) bool {
		return index < len(response.GetIsRevalidated()) && response.GetIsRevalidated()[index]
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	for index, fact := range request.GetNames() {
		if request.GetIsEarly() && !isConfirmed(index) {
			continue
		}
		cached, isCached := cache.entries.Peek(volume.NameKey(volume.InodeID(fact.GetDirectory()), string(fact.GetEntry().GetName())))
		if isCached && isVoid(cached.origin.Lease) && cached.name.GetInode() == fact.GetEntry().GetInode() {
			cached.origin.Lease = nil
			if isConfirmed(index) {
				cached.origin = cached.origin.merge(Origin{Stamp: stamp, Lease: lease})
			}
		}
	}
	for index, version := range request.GetInodes() {
		if request.GetIsEarly() && !isConfirmed(len(request.GetNames())+index) {
			continue
		}
		cached, isCached := cache.entries.Peek(volume.InodeKey(volume.InodeID(version.GetInode())))
		if !isCached || !isVoid(cached.origin.Lease) || cached.inode.Attributes.GetVersion() != version.GetVersion() {
			continue
		}
		cached.origin.Lease, cached.listingLease = nil, nil
		if !isConfirmed(len(request.GetNames()) + index) {
			continue
		}
		cached.origin.Lease = lease
		if contentVersion := version.GetContentVersion(); contentVersion != 0 && contentVersion == cached.inode.Attributes.GetContentVersion() {
			cached.listingLease = lease
		} else if cached.inode.IsDirectory() {
			// The response says nothing about the directory's times.
			continue
		}
		cached.origin = cached.origin.merge(Origin{Stamp: stamp})
	}
}

package metacache

import (
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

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
	if directory, isCached := cache.entries.Get(getHistoryKey(key.Inode)); isCached {
		now := time.Now()
		isSettled := view.Type == syscall.S_IFDIR && now.Sub(cached.nameTime) >= busyDuration
		view.IsDirectoryBusy = !isSettled && directory.history.isBusy(now)
	}
	return view, true
}

func (cache *Cache) installNameLocked(fact *metapb.NameState, origin Origin) {
	key := volume.NameKey(volume.InodeID(fact.GetDirectory()), string(fact.GetEntry().GetName()))
	if fact.GetIsDirectoryBusy() {
		cache.useHistoryLocked(key.Inode).recordBusy(time.Now())
	}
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

package shard

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/internal/shard/shardstate/lock"
	"github.com/kivane/kivo/internal/volume"
)

// maxFileLockHistoryCount bounds the files whose logged locks one replica remembers.
const maxFileLockHistoryCount = 2 * lock.MaxFileDelegationCount

// fileLockHistory decides which single files a replica asks to have delegated. Its answers affect speed only.
//
// Another region's lock on a delegated file waits for the yield. So a file qualifies only with this region's second lock,
// and not during the cool-down after another region's.
type fileLockHistory struct {
	files *simplelru.LRU[volume.InodeID, lockTimes]
}

// lockTimes holds when the last request of this region and of any other one applied. Either may be zero.
type lockTimes struct{ ownTime, foreignTime time.Time }

func newFileLockHistory() fileLockHistory {
	files, _ := simplelru.NewLRU[volume.InodeID, lockTimes](maxFileLockHistoryCount, nil) // It fails only for a size below 1.
	return fileLockHistory{files}
}

func (history fileLockHistory) recordRequest(inode volume.InodeID, isOwn bool, now time.Time) {
	times, _ := history.files.Peek(inode)
	if isOwn {
		times.ownTime = now
	} else {
		times.foreignTime = now
	}
	history.files.Add(inode, times)
}

// isDelegationDue reports whether this region's next request for a lock on inode should ask for its delegation.
func (history fileLockHistory) isDelegationDue(inode volume.InodeID, now time.Time) bool {
	times, _ := history.files.Peek(inode)
	return now.Sub(times.ownTime) < delegationIdleTime && now.Sub(times.foreignTime) >= lock.CoolDownTime
}

package lease

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/internal/volume"
)

const (
	// newPeriod is the time after its creation for which a directory can be part of a new tree.
	newPeriod = time.Hour
	// minWritePause is the time without writes after which a directory that was not published counts as complete.
	minWritePause = 100 * time.Millisecond
	// scanMissCount misses of files in one directory, with no write between them, are a scan.
	scanMissCount = 2
	// maxRetryCount bounds the prefetches that misses start in a published directory.
	maxRetryCount = 2
	// republishPeriod is the least time between two prefetches that publications of one directory start.
	republishPeriod = time.Second
)

// newDirectory is the history of a directory that was created within newPeriod.
type newDirectory struct {
	createTime time.Time
	// publishTime is when a publication last led to the directory, and retryCount the prefetches that it still allows.
	publishTime time.Time
	retryCount  int
	// isRecalled is set if a write has ended the subtree's lease since the last publication.
	isRecalled bool
	// missCount misses of files have had no write between them, and the last was at missTime. isScanned ends the count.
	missCount int
	missTime  time.Time
	isScanned bool
}

// newTrees finds the trees that are worth leasing before they have been quiet for quietPeriod.
//
// A subtree lease delays the next write below it, so it needs evidence that the tree is complete. One kind is a *publication*:
// the rename of a directory, or a new symbolic link to one. The other is a *scan*: misses of the files at its top while nothing writes it.
// Lookups of subdirectories are no evidence, because every path to an unrelated neighbour makes them too.
type newTrees struct {
	directories *simplelru.LRU[volume.InodeID, *newDirectory]
	// publications holds the renamed directories and the symbolic links that have a new name in this shard, until that is read.
	publications *simplelru.LRU[volume.InodeID, struct{}]
}

func newTreeHistory() newTrees {
	// NewLRU fails only for a size below 1.
	directories, _ := simplelru.NewLRU[volume.InodeID, *newDirectory](historySize, nil)
	publications, _ := simplelru.NewLRU[volume.InodeID, struct{}](historySize, nil)
	return newTrees{directories, publications}
}

// find returns nil unless directory is new.
func (trees *newTrees) find(directory volume.InodeID, now time.Time) *newDirectory {
	if found, isFound := trees.directories.Peek(directory); isFound && now.Sub(found.createTime) < newPeriod {
		return found
	}
	return nil
}

// RecordNewDirectory notes the creation of directory.
func (policy *Policy) RecordNewDirectory(directory volume.InodeID, now time.Time) {
	policy.trees.directories.Add(directory, &newDirectory{createTime: now})
}

// IsNew reports whether directory was created within newPeriod.
func (policy *Policy) IsNew(directory volume.InodeID, now time.Time) bool {
	return policy.trees.find(directory, now) != nil
}

// RecordPublication notes that inode, a renamed directory or a symbolic link, has a new name.
func (policy *Policy) RecordPublication(inode volume.InodeID) {
	policy.trees.publications.Add(inode, struct{}{})
}

// TakePublication reports whether this is the first read of the new name of inode.
func (policy *Policy) TakePublication(inode volume.InodeID) bool {
	return policy.trees.publications.Remove(inode)
}

// MarkPublished notes that a publication has led to directory, and reports whether its subtree is due for a prefetch.
func (policy *Policy) MarkPublished(directory volume.InodeID, now time.Time) (isDue bool) {
	found := policy.trees.find(directory, now)
	if found == nil || !found.isRecalled && now.Sub(found.publishTime) < republishPeriod {
		return false
	}
	found.publishTime, found.retryCount, found.isRecalled = now, maxRetryCount, false
	return true
}

// RecordTreeRecall notes that another region's write below directory ended this region's lease of its subtree.
func (policy *Policy) RecordTreeRecall(directory volume.InodeID, now time.Time) {
	if found := policy.trees.find(directory, now); found != nil {
		found.isRecalled = true
	}
}

// IsComplete reports whether the subtree of the new directory is unlikely to be written again.
func (policy *Policy) IsComplete(directory volume.InodeID, now time.Time) bool {
	found := policy.trees.find(directory, now)
	if found == nil || found.isRecalled {
		return false
	}
	writeTime := policy.subtreeWriteTimes[directory]
	return now.Sub(writeTime) >= minWritePause || !writeTime.After(found.publishTime)
}

// TakeRetry returns the widest published directory on the chain of a miss that is due for another prefetch, or 0.
// Its lease can end with a write in one of its directories, with a change of its own inode, or with a wider lease.
func (policy *Policy) TakeRetry(chain []volume.InodeID, now time.Time) (root volume.InodeID) {
	for _, directory := range slices.Backward(chain) {
		if found := policy.trees.find(directory, now); found != nil && found.retryCount > 0 {
			found.retryCount--
			return directory
		}
	}
	return 0
}

// RecordFileMiss notes a miss of a file in directory, and reports whether its subtree is due for the prefetch of a scan.
func (policy *Policy) RecordFileMiss(directory volume.InodeID, now time.Time) (isDue bool) {
	found := policy.trees.find(directory, now)
	if found == nil || found.isScanned {
		return false
	}
	if !policy.subtreeWriteTimes[directory].Before(found.missTime) {
		found.missCount = 0
	}
	found.missCount, found.missTime = found.missCount+1, now
	found.isScanned = found.missCount >= scanMissCount && policy.IsComplete(directory, now)
	return found.isScanned
}

// HasEntryChanges reports whether the entries of directory have changed within busyPeriod.
func (policy *Policy) HasEntryChanges(directory volume.InodeID, now time.Time) bool {
	return now.Sub(policy.entryChanges[directory].lastTime) < busyPeriod
}

// MarkQuiet forgets the writes that built directory, so that clients cache it at once like any quiet one.
func (policy *Policy) MarkQuiet(directory volume.InodeID) {
	delete(policy.subtreeWriteTimes, directory)
	delete(policy.entryChanges, directory)
}

package mount

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/dentry"
)

// recallBucketCount is the size of the hash table of recent invalidations. A collision costs one zero timeout.
// Each page of a long listing overlaps the eviction of about 1,000 subleases.
const recallBucketCount = 1 << 16

// recallLog tells whether a key was invalidated after a request began. A key is a name, or an inode with an empty name.
type recallLog struct {
	seed maphash.Seed
	// sequence counts invalidations. It alone may be read without the cache's mutex.
	sequence atomic.Uint64
	// buckets holds the sequence of the last invalidation of any key in each bucket.
	buckets [recallBucketCount]uint64
	// isStopped is set once nothing may be cached any more.
	isStopped bool
}

func getInodeKey(inode client.Inode) client.Name { return client.Name{Directory: inode} }

func (log *recallLog) getBucket(key client.Name) *uint64 {
	return &log.buckets[maphash.Comparable(log.seed, key)%recallBucketCount]
}

func (log *recallLog) noteRecall(invalidation *client.Invalidation) {
	sequence := log.sequence.Add(1)
	for _, name := range invalidation.Names {
		*log.getBucket(name) = sequence
	}
	for _, inodes := range [...][]client.Inode{invalidation.Inodes, invalidation.Listings} {
		for _, inode := range inodes {
			*log.getBucket(getInodeKey(inode)) = sequence
		}
	}
}

func (log *recallLog) noteRecallOfAll() {
	sequence := log.sequence.Add(1)
	for bucket := range log.buckets {
		log.buckets[bucket] = sequence
	}
}

// overlaps reports whether key may have been invalidated since the request of reply began.
func (log *recallLog) overlaps(reply *reply, key client.Name) bool {
	return *log.getBucket(key) > reply.startSequence
}

// willRecall reports whether the next change after attributes has yet to be invalidated, and will be.
func (log *recallLog) willRecall(reply *reply, inode client.Inode, attributes *client.Attributes) bool {
	return isLeasedAs(inode, attributes) && !log.overlaps(reply, getInodeKey(inode))
}

// grantTimeout returns the timeout that reply may give to key, and notes the time of its first grant.
func (log *recallLog) grantTimeout(reply *reply, key client.Name, validUntil, now time.Time) time.Duration {
	if log.isStopped || dentry.IsAlias(key.Directory) || !validUntil.After(now.Add(replyProcessingTimeout)) || log.overlaps(reply, key) {
		return 0
	}
	if reply.firstGrantTime.IsZero() {
		reply.firstGrantTime, reply.leaseEnd = now, validUntil
	} else if validUntil.Before(reply.leaseEnd) {
		reply.leaseEnd = validUntil
	}
	return min(validUntil.Sub(now)-replyProcessingTimeout, maxKernelTimeout)
}

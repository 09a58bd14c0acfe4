package mount

import (
	"hash/maphash"
	"os"
	"slices"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

const (
	// mutationQuietTime is how long a directory counts as busy after a local mutation,
	// and blockedQuietTime how long after a recall that waited for its lock until a timeout expired.
	mutationQuietTime = 2 * time.Second
	blockedQuietTime  = time.Minute
	// maxCachedNameCount bounds the names of one inode that have a timeout.
	maxCachedNameCount = 16
	// remappedRootID replaces the node ID of the root in requests, because go-fuse reserves a name in the root.
	remappedRootID = 0
)

// kernelCache tracks what the kernel may serve without a request, and revokes
// it when the client's leases are recalled. Its invariants are:
//
//   - A timeout ends before the lease that it rests on; see [fusedev.ReplyWriter].
//   - A reply whose request overlaps an invalidation of the same key has a zero
//     timeout, because the notification could overtake the reply.
//   - Every nonzero timeout is recorded before its reply is written. A key with
//     no record needs no notification.
//   - The timeout of a present name also rests on the lease of its inode. The kernel checks
//     the owner for chmod, chown, utimensat and unlink without a GETATTR, so a LOOKUP must refresh it.
//
// Pages have no timeout; see [content.Inode].
type kernelCache struct {
	*cacheCore
	names      *nameCache
	attributes *attributeCache
	pages      *pageCache
	sizes      *sizeCache
	mappings   *mappingCache
}

func newKernelCache(kernel kernelNotifier, table *supervisor.HandleTable, metrics *metrics) *kernelCache {
	core := &cacheCore{
		kernel:            kernel,
		background:        newBackgroundQueue(),
		table:             table,
		metrics:           metrics,
		ownUID:            uint32(os.Geteuid()),
		readScheduling:    threadinfo.ReadSchedulingState,
		readSystemCall:    threadinfo.ReadSystemCall,
		hasLeftFileSystem: threadinfo.HasLeftFileSystem,
		getPath:           func(client.Inode) string { return "" },
		recalls:           recallLog{seed: maphash.MakeSeed()},
		nodes:             nodeTable{make(map[client.Inode]*node), make(map[client.Inode]retiredNode)},
		pendingReplies:    make(pendingReplyTable),
		pins:              pinnedBufferTable{reads: make(map[*directRead]struct{}), nodes: make(map[client.Inode][]*node), unpinnedTimes: make(map[uint32]time.Time)},
	}
	core.root.Store(uint64(client.RootInode))
	return &kernelCache{
		cacheCore:  core,
		names:      &nameCache{core, newEntryTable()},
		attributes: &attributeCache{core, make(map[client.Inode][]*walkBarrier)},
		pages:      &pageCache{core, make(map[client.Inode]struct{}), make(map[client.Inode]struct{}), make(map[client.Inode]time.Time)},
		sizes:      &sizeCache{core},
		mappings:   &mappingCache{core, make(map[client.Inode]*mappingLease)},
	}
}

func (cache *kernelCache) beginReply(reply *reply, opcode uint32, startTime time.Time) {
	reply.opcode, reply.startTime, reply.isForStat = opcode, startTime, false
	reply.startSequence, reply.fetchTime = cache.recalls.sequence.Load(), startTime
}

// finishReply is called after reply has been written.
func (cache *kernelCache) finishReply(reply *reply) {
	if reply.pendingReply != nil {
		reply.pendingReply.isWritten.Store(true)
		reply.pendingReply = nil
	}
	if reply.extension != nil {
		reply.extension.IsAnswered.Store(true)
		reply.extension = nil
	}
	if reply.erasure.Erasure != nil {
		cache.sizes.noteErasureAnswered(reply.erasure)
		reply.erasure = erasure{}
	}
	if reply.directRead != nil {
		cache.mappings.endDirectRead(reply.directRead)
		reply.directRead = nil
	} else if slices.Contains(unpinnedOpcodes, reply.opcode) {
		cache.mappings.noteUnpinnedCaller(reply)
	}
	if reply.truncation != nil {
		reply.truncation.finish()
		reply.truncation = nil
	}
	if reply.answered != nil {
		cache.names.endMutation(reply)
	}
	if !reply.firstGrantTime.IsZero() && time.Since(reply.firstGrantTime) > fusedev.MaxWriteDelay {
		cache.correctLateReply(reply)
	}
	reply.clearGrants()
	reply.mutatedNames, reply.answered, reply.pageDeadline = reply.mutatedNames[:0], nil, time.Time{}
}

func (cache *kernelCache) forgetNode(inode client.Inode, lookupCount uint64) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.nodes.forgetNode(inode, lookupCount)
}

// removeExpiredRecords bounds the records by the open files and the requests of the last seconds. It returns the count of the rest.
// It keeps the nodes with events that requests which started at oldestStartTime or later must know.
func (cache *kernelCache) removeExpiredRecords(oldestStartTime time.Time) int {
	cache.extendStalledGrants()
	cache.mu.Lock()
	defer cache.mu.Unlock()
	now := time.Now()
	entryCount := cache.names.entries.removeExpired(now)
	cache.nodes.retireUnusedNodes(&cache.names.entries, oldestStartTime, now)
	cache.pendingReplies.removeExpired(now)
	cache.pins.removeExpired(now)
	return entryCount + len(cache.nodes.active) + len(cache.pendingReplies)
}

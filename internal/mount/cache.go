package mount

import (
	"hash/maphash"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/supervisor"
)

const (
	// maxKernelTimeout bounds entry and attribute timeouts, and with them a recall whose notification is blocked.
	maxKernelTimeout = time.Second
	// replySlack bounds the time from granting a timeout until the kernel starts it.
	replySlack = 100 * time.Millisecond
	// retentionTime is how long a lapsed grant is still notified, in case the kernel exceeded replySlack.
	retentionTime = time.Second
	// maxClosedFileCount bounds the closed files whose pages the kernel may reuse.
	maxClosedFileCount = 1 << 18
	// recallBucketCount is the size of the hash table of recent invalidations. A collision costs one zero timeout.
	// Each page of a long listing overlaps the eviction of about 1,000 subleases.
	recallBucketCount = 1 << 16
)

// kernelNotifier is implemented by [supervisor.Link].
type kernelNotifier interface {
	InvalidateAttributes(nodeID uint64) error
	StoreByte(nodeID, offset uint64, value byte) error
	DropPages(nodeID uint64) error
	InvalidateEntry(directoryID uint64, name string, isExpireOnly bool) error
}

// kernelCache tracks what the kernel may serve without a request, and revokes
// it when the client's leases are recalled. Its invariants are:
//
//   - A timeout ends before the lease that it rests on; see [replyWriter].
//   - A reply whose request overlaps an invalidation of the same key has a zero
//     timeout, because the notification could overtake the reply.
//   - Every nonzero timeout is recorded before its reply is written. A key with
//     no record needs no notification.
//
// Pages have no timeout; see [pageState].
type kernelCache struct {
	kernel  kernelNotifier
	table   *supervisor.HandleTable
	metrics *metrics
	// root is the inode of node 1.
	root atomic.Uint64
	seed maphash.Seed
	// recallSequence counts invalidations. It changes only under mutex.
	recallSequence atomic.Uint64

	mutex sync.Mutex
	// lastRecalls holds the sequence of the last invalidation of any key in each bucket.
	lastRecalls [recallBucketCount]uint64
	isRevoked   bool
	// nodes holds the inodes that are open or were used recently.
	nodes   map[client.Inode]*node
	entries map[client.Name]entryGrant
	// mutations holds the names that a request in progress changes. The channel is closed after its reply.
	mutations map[client.Name]chan struct{}
	// renameSources holds the names whose rename the kernel is repeating, and when to give up on that.
	renameSources map[client.Name]time.Time
	// refusedRenames holds the same deadlines by caller.
	refusedRenames map[renameCall]time.Time
	// inheritedRetryDeadline is when to give up on the renames that previous daemons refused.
	inheritedRetryDeadline time.Time
	// closedFiles holds the content version of the pages of files that have left nodes.
	closedFiles *simplelru.LRU[client.Inode, uint64]
}

// grant is a timeout that the kernel has been given.
type grant struct {
	grantTime time.Time
	// expiry is when the kernel's timeout has lapsed. It includes replySlack.
	expiry time.Time
}

func (grant grant) isRetained(now time.Time) bool { return now.Before(grant.expiry.Add(retentionTime)) }

// isInTransit reports whether the kernel may not have processed the reply yet.
func (grant grant) isInTransit(now time.Time) bool {
	return now.Before(grant.grantTime.Add(replySlack))
}

func (grant *grant) extend(now time.Time, timeout time.Duration) {
	grant.grantTime = now
	if expiry := now.Add(timeout + replySlack); expiry.After(grant.expiry) {
		grant.expiry = expiry
	}
}

type entryGrant struct {
	grant
	isDirectory bool
}

// node is the kernel's view of an inode.
type node struct {
	attributes grant
	// lookupCount is a lower bound of the kernel's count, which predates the node.
	lookupCount uint64
	lastUse     time.Time
	// saveTime is the last close or fsync of the descriptor that created the file.
	saveTime time.Time
	// mode and parent are from the last attributes seen.
	mode   uint32
	parent client.Inode
	pages  pageState
}

// reply records the grants of one reply, from the start of its request until it has been written.
type reply struct {
	startTime     time.Time
	startSequence uint64
	// firstGrantTime is zero if the reply grants nothing.
	firstGrantTime time.Time
	// leaseEnd is the end of the shortest lease behind the grants.
	leaseEnd     time.Time
	granted      client.Invalidation
	mutatedNames []client.Name
	answered     chan struct{}
}

func newKernelCache(kernel kernelNotifier, table *supervisor.HandleTable, metrics *metrics) *kernelCache {
	closedFiles, _ := simplelru.NewLRU[client.Inode, uint64](maxClosedFileCount, nil) // Fails only for a size below 1.
	cache := &kernelCache{
		kernel:        kernel,
		table:         table,
		metrics:       metrics,
		seed:          maphash.MakeSeed(),
		nodes:         make(map[client.Inode]*node),
		entries:       make(map[client.Name]entryGrant),
		mutations:     make(map[client.Name]chan struct{}),
		renameSources: make(map[client.Name]time.Time),
		closedFiles:   closedFiles,

		refusedRenames: make(map[renameCall]time.Time),
	}
	cache.root.Store(uint64(client.RootInode))
	return cache
}

// getIdentity returns the key of a node in the cache: its inode number, or an alias.
func (cache *kernelCache) getIdentity(nodeID uint64) client.Inode {
	if nodeID == fuse.FUSE_ROOT_ID {
		return client.Inode(cache.root.Load())
	}
	return client.Inode(nodeID)
}

func (cache *kernelCache) getNodeID(inode client.Inode) uint64 {
	if uint64(inode) == cache.root.Load() {
		return fuse.FUSE_ROOT_ID
	}
	return uint64(inode)
}

// getLastRecallLocked returns the bucket of a name, or of an inode if key.Name is empty.
func (cache *kernelCache) getLastRecallLocked(key client.Name) *uint64 {
	return &cache.lastRecalls[maphash.Comparable(cache.seed, key)%recallBucketCount]
}

func (cache *kernelCache) useNodeLocked(inode client.Inode, now time.Time) *node {
	used := cache.nodes[inode]
	if used == nil {
		used = &node{}
		if version, isCached := cache.closedFiles.Peek(inode); isCached {
			cache.closedFiles.Remove(inode)
			used.pages = pageState{isTracked: true, hasPages: true, oldestVersion: version, latestVersion: version}
		}
		cache.nodes[inode] = used
	}
	used.lastUse = now
	return used
}

func (cache *kernelCache) beginReply(reply *reply, startTime time.Time) {
	reply.startTime = startTime
	reply.startSequence = cache.recallSequence.Load()
}

// getTimeoutLocked returns the timeout that reply may give to key, and notes the time of its first grant.
func (cache *kernelCache) getTimeoutLocked(reply *reply, key client.Name, validUntil, now time.Time) time.Duration {
	if cache.isRevoked || isAlias(key.Directory) || !validUntil.After(now.Add(replySlack)) || *cache.getLastRecallLocked(key) > reply.startSequence {
		return 0
	}
	if reply.firstGrantTime.IsZero() {
		reply.firstGrantTime, reply.leaseEnd = now, validUntil
	} else if validUntil.Before(reply.leaseEnd) {
		reply.leaseEnd = validUntil
	}
	return min(validUntil.Sub(now)-replySlack, maxKernelTimeout)
}

// grantEntry returns the timeout of a name, present or absent.
func (cache *kernelCache) grantEntry(reply *reply, name client.Name, entry *client.Entry) time.Duration {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	now := time.Now()
	if cache.isAboutToMoveLocked(name, entry.Inode, now) {
		return 0
	}
	timeout := cache.getTimeoutLocked(reply, name, entry.NameValidUntil, now)
	if timeout > 0 {
		granted := cache.entries[name]
		granted.extend(now, timeout)
		granted.isDirectory = entry.IsDirectory()
		cache.entries[name] = granted
		reply.granted.Names = append(reply.granted.Names, name)
	}
	return timeout
}

// grantAttributes returns the timeout of the attributes of inode. lookupCount is 1 if the reply is an entry.
func (cache *kernelCache) grantAttributes(reply *reply, inode client.Inode, attributes *client.Attributes, lookupCount uint64) time.Duration {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	now := time.Now()
	node := cache.useNodeLocked(inode, now)
	node.lookupCount += lookupCount
	node.mode, node.parent = attributes.Mode, attributes.Parent
	if !isLeasedAs(inode, attributes) {
		return 0
	}
	timeout := cache.getTimeoutLocked(reply, client.Name{Directory: inode}, attributes.ValidUntil, now)
	if timeout > 0 {
		node.attributes.extend(now, timeout)
		reply.granted.Inodes = append(reply.granted.Inodes, inode)
	}
	return timeout
}

// isLeasedAs reports whether invalidations of attributes will name inode. They do
// not for an alias, or for the first number of a create that was bound to an existing file.
func isLeasedAs(inode client.Inode, attributes *client.Attributes) bool {
	return attributes.Inode == inode && !attributes.ValidUntil.IsZero()
}

// beginMutation notes that the kernel holds the directory locks of names until reply is written.
func (cache *kernelCache) beginMutation(reply *reply, names ...client.Name) {
	reply.mutatedNames = append(reply.mutatedNames, names...)
	reply.answered = make(chan struct{})
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for _, name := range names {
		cache.mutations[name] = reply.answered
	}
}

// finishReply is called after reply has been written.
func (cache *kernelCache) finishReply(reply *reply) {
	if reply.answered != nil {
		cache.mutex.Lock()
		for _, name := range reply.mutatedNames {
			if cache.mutations[name] == reply.answered {
				delete(cache.mutations, name)
			}
		}
		cache.mutex.Unlock()
		close(reply.answered)
	}
	if !reply.firstGrantTime.IsZero() && time.Since(reply.firstGrantTime) > maxWriteDelay {
		cache.correctLateReply(reply)
	}
	reply.clearGrants()
	reply.mutatedNames, reply.answered = reply.mutatedNames[:0], nil
}

func (reply *reply) clearGrants() {
	reply.firstGrantTime = time.Time{}
	reply.granted.Names, reply.granted.Inodes = reply.granted.Names[:0], reply.granted.Inodes[:0]
}

// forgetEntry records that the reply to a successful mutation expires the name in the kernel.
func (cache *kernelCache) forgetEntry(name client.Name) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	delete(cache.entries, name)
}

func (cache *kernelCache) forgetNode(inode client.Inode, lookupCount uint64) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.closedFiles.Remove(inode)
	if node := cache.nodes[inode]; node != nil {
		node.lookupCount -= min(lookupCount, node.lookupCount)
	}
}

// getModeAndParent returns zeros if the inode is neither open nor recently used.
func (cache *kernelCache) getModeAndParent(inode client.Inode) (uint32, client.Inode) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if node := cache.nodes[inode]; node != nil {
		return node.mode, node.parent
	}
	return 0, 0
}

// removeLapsedRecords bounds the records by the open files and the requests of the last seconds.
func (cache *kernelCache) removeLapsedRecords() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(cache.entries, func(_ client.Name, entry entryGrant) bool { return !entry.isRetained(now) })
	maps.DeleteFunc(cache.renameSources, func(_ client.Name, deadline time.Time) bool { return now.After(deadline) })
	maps.DeleteFunc(cache.refusedRenames, func(_ renameCall, deadline time.Time) bool { return now.After(deadline) })
	maps.DeleteFunc(cache.nodes, func(inode client.Inode, node *node) bool {
		pages := &node.pages
		if len(pages.files) > 0 || pages.dropped != nil || node.attributes.isRetained(now) || now.Sub(node.lastUse) < retentionTime {
			return false
		}
		if pages.hasPages && pages.isReusable() {
			cache.closedFiles.Add(inode, pages.oldestVersion)
		}
		return true
	})
}

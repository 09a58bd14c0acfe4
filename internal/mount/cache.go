package mount

import (
	"hash/maphash"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

const (
	// maxKernelTimeout bounds entry and attribute timeouts, and with them a recall whose notification is blocked.
	maxKernelTimeout = time.Second
	// replySlack bounds the time from granting a timeout until the kernel starts it.
	replySlack = 100 * time.Millisecond
	// retentionTime is how long a lapsed grant is still notified, in case the kernel exceeded replySlack.
	retentionTime = time.Second
	// mutationQuietTime is how long a directory counts as busy after a local mutation,
	// and blockedQuietTime how long after a recall that waited for its lock until a timeout lapsed.
	mutationQuietTime = 2 * time.Second
	blockedQuietTime  = time.Minute
	// maxCachedNameCount bounds the names of one inode that have a timeout.
	maxCachedNameCount = 16
	// maxRetiredNodeCount bounds the unused inodes whose pages and permissions are remembered.
	maxRetiredNodeCount = 1 << 18
	// remappedRootID replaces the node ID of the root in requests, because go-fuse reserves a name in the root.
	remappedRootID = 0
	// recallBucketCount is the size of the hash table of recent invalidations. A collision costs one zero timeout.
	// Each page of a long listing overlaps the eviction of about 1,000 subleases.
	recallBucketCount = 1 << 16
)

// kernelNotifier is implemented by [supervisor.Link].
type kernelNotifier interface {
	InvalidateAttributes(nodeID uint64) error
	RaiseSize(nodeID, size uint64) error
	DropPages(nodeID uint64) error
	DropRange(nodeID, offset, size uint64, waitsForLocks bool) error
	InvalidateEntry(directoryID uint64, name string, isExpireOnly bool) error
	ReloadPermissions(nodeID uint64) error
	ReloadAttributes(target supervisor.Target) error
	CheckSize(target supervisor.Target, limit uint64) error
	WaitForInodeLock(target supervisor.Target) error
}

// kernelCache tracks what the kernel may serve without a request, and revokes
// it when the client's leases are recalled. Its invariants are:
//
//   - A timeout ends before the lease that it rests on; see [replyWriter].
//   - A reply whose request overlaps an invalidation of the same key has a zero
//     timeout, because the notification could overtake the reply.
//   - Every nonzero timeout is recorded before its reply is written. A key with
//     no record needs no notification.
//   - The timeout of a present name also rests on the lease of its inode. The kernel checks
//     the owner for chmod, chown, utimensat and unlink without a GETATTR, so a LOOKUP must refresh it.
//
// Pages have no timeout; see [pageState].
type kernelCache struct {
	kernel  kernelNotifier
	table   *supervisor.HandleTable
	metrics *metrics
	// root is the inode of node 1.
	root   atomic.Uint64
	seed   maphash.Seed
	ownUID uint32
	// recallSequence counts invalidations. It changes only under mu.
	recallSequence atomic.Uint64

	mu sync.Mutex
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
	// busyDirectories holds the directories whose lock is likely to block a notification, and until when.
	// Only their subdirectories get timeouts.
	busyDirectories map[client.Inode]time.Time
	// retiredNodes holds the inodes that have left nodes, until the kernel forgets them.
	retiredNodes map[client.Inode]retiredNode
	// unleasedFiles holds the inodes that are open for reading, and whose pages or size may be outdated.
	unleasedFiles map[client.Inode]struct{}
	// mappingLeases holds the leases for pages, by the inode that the cluster knows.
	mappingLeases map[client.Inode]*mappingLease
	// pendingReplies holds the last timeouts that each thread was sent, until it is known to have processed them.
	pendingReplies map[uint32]*pendingReply
	readScheduling func(threadID uint32) schedulingState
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
	// isAbsent is set if no reply has reported the name as present since the record was made.
	isAbsent bool
	// anonymousTime is the last grant to a thread that has no [pendingReply].
	anonymousTime time.Time
}

// reply records the grants of one reply, from the start of its request until it has been written.
type reply struct {
	opcode, threadID uint32
	// truncation is nil for other requests.
	truncation    *truncation
	startTime     time.Time
	startSequence uint64
	// fetchTime is when the daemon began to read the attributes of the reply.
	fetchTime time.Time
	// firstGrantTime is zero if the reply grants nothing.
	firstGrantTime time.Time
	// leaseEnd is the end of the shortest lease behind the grants.
	leaseEnd time.Time
	granted  client.Invalidation
	// pageDeadline is when the data of a READ that fills pages is no longer covered by a lease.
	pageDeadline time.Time
	mutatedNames []client.Name
	answered     chan struct{}
	// pendingReply is nil unless the reply grants a timeout to a known thread.
	pendingReply *pendingReply
	// extension is nil for other replies.
	extension *extension
}

func newKernelCache(kernel kernelNotifier, table *supervisor.HandleTable, metrics *metrics) *kernelCache {
	cache := &kernelCache{
		kernel:          kernel,
		table:           table,
		metrics:         metrics,
		seed:            maphash.MakeSeed(),
		ownUID:          uint32(os.Geteuid()),
		nodes:           make(map[client.Inode]*node),
		entries:         make(map[client.Name]entryGrant),
		mutations:       make(map[client.Name]chan struct{}),
		renameSources:   make(map[client.Name]time.Time),
		busyDirectories: make(map[client.Inode]time.Time),
		retiredNodes:    make(map[client.Inode]retiredNode),
		mappingLeases:   make(map[client.Inode]*mappingLease),
		unleasedFiles:   make(map[client.Inode]struct{}),

		refusedRenames: make(map[renameCall]time.Time),
		pendingReplies: make(map[uint32]*pendingReply),
		readScheduling: readSchedulingState,
	}
	cache.root.Store(uint64(client.RootInode))
	return cache
}

// getIdentity returns the key of a node in the cache: its inode number, or an alias.
func (cache *kernelCache) getIdentity(nodeID uint64) client.Inode {
	if nodeID == fuse.FUSE_ROOT_ID || nodeID == remappedRootID {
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

func (cache *kernelCache) beginReply(reply *reply, opcode uint32, startTime time.Time) {
	reply.opcode, reply.startTime = opcode, startTime
	reply.startSequence, reply.fetchTime = cache.recallSequence.Load(), startTime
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
	cache.recordPendingReplyLocked(reply, key)
	return min(validUntil.Sub(now)-replySlack, maxKernelTimeout)
}

// grantEntry returns the timeout of a name, present or absent.
func (cache *kernelCache) grantEntry(reply *reply, name client.Name, entry *client.Entry) time.Duration {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	now := time.Now()
	granted, isGranted := cache.entries[name]
	if granted.isAbsent && entry.Inode != 0 {
		granted.isAbsent = false
		cache.entries[name] = granted
	}
	if cache.isAboutToMoveLocked(name, entry.Inode, now) || !entry.IsDirectory() && now.Before(cache.busyDirectories[name.Directory]) {
		return 0
	}
	validUntil := entry.NameValidUntil
	if entry.Inode != 0 {
		if entry.PermissionsValidUntil.Before(validUntil) {
			validUntil = entry.PermissionsValidUntil
		}
		if !validUntil.After(now) || !cache.addNameLocked(reply, name, entry.Inode, now) {
			return 0
		}
	}
	timeout := cache.getTimeoutLocked(reply, name, validUntil, now)
	if timeout > 0 {
		granted.extend(now, timeout)
		granted.isAbsent = entry.Inode == 0 && (granted.isAbsent || !isGranted)
		if reply.threadID == 0 {
			granted.anonymousTime = now
		}
		cache.entries[name] = granted
		reply.granted.Names = append(reply.granted.Names, name)
	}
	return timeout
}

// addNameLocked makes a recall of inode revoke name too. It reports false if that would be unreliable.
func (cache *kernelCache) addNameLocked(reply *reply, name client.Name, inode client.Inode, now time.Time) bool {
	node := cache.useNodeLocked(inode, now)
	// For a new size or mtime the caller drops pages, and may sleep, before it starts the timeout.
	mayDropPages := reply.startTime.Sub(node.contentChangeTime) < replySlack
	if !cache.canExpireEntries() || mayDropPages || *cache.getLastRecallLocked(client.Name{Directory: inode}) > reply.startSequence {
		return false
	}
	if !slices.Contains(node.names, name) && len(node.names) < maxCachedNameCount {
		node.names = append(node.names, name)
	}
	return slices.Contains(node.names, name)
}

// canExpireEntries reports whether the kernel has FUSE_EXPIRE_ONLY. Without it, a notification detaches the mounts on and below a name.
func (cache *kernelCache) canExpireEntries() bool {
	return cache.table.GetCapabilities()&fuse.CAP_HAS_EXPIRE_ONLY != 0
}

// grantAttributes returns the timeout of the attributes of inode. lookupCount is 1 if the reply is an entry.
// If an overlapping reply had other permissions, it puts those into attributes and reports false.
func (cache *kernelCache) grantAttributes(reply *reply, inode client.Inode, attributes *client.Attributes, lookupCount uint64) (timeout time.Duration, isUnchanged bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	now := time.Now()
	node := cache.useNodeLocked(inode, now)
	node.lookupCount += lookupCount
	state := &node.permissions
	if isUnchanged = state.noteReply(reply, attributes, now); !isUnchanged {
		attributes.Mode, attributes.UID, attributes.GID = state.latest.mode, state.latest.uid, state.latest.gid
	}
	node.mode, node.parent = attributes.Mode, attributes.Parent
	node.noteContent(attributes, now)
	// The kernel stores these replies even after a notification. A truncation's also starts the timeout before it sets the size.
	isForced := reply.opcode == opcodeSetAttr || reply.opcode == opcodeLink || reply.opcode == opcodeCreate
	if reply.opcode == opcodeSetAttr || reply.opcode == opcodeLink {
		node.size.noteExtension(reply, byteRange{attributes.Size, attributes.Size}, now)
	} else {
		node.size.noteSize(attributes.Size)
	}
	if isUnchanged && !state.isPending && !isForced && isLeasedAs(inode, attributes) {
		timeout = cache.getTimeoutLocked(reply, client.Name{Directory: inode}, attributes.ValidUntil, now)
	}
	if timeout > 0 {
		node.attributes.extend(now, timeout)
		reply.granted.Inodes = append(reply.granted.Inodes, inode)
	} else {
		state.unrecalledReplyTime = now
	}
	return timeout, isUnchanged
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
	cache.mu.Lock()
	defer cache.mu.Unlock()
	for _, name := range names {
		cache.mutations[name] = reply.answered
		cache.suspendTimeoutsLocked(name.Directory, mutationQuietTime)
	}
}

func (cache *kernelCache) suspendTimeoutsLocked(directory client.Inode, duration time.Duration) {
	if deadline := time.Now().Add(duration); deadline.After(cache.busyDirectories[directory]) {
		cache.busyDirectories[directory] = deadline
	}
}

// finishReply is called after reply has been written.
func (cache *kernelCache) finishReply(reply *reply) {
	if reply.pendingReply != nil {
		reply.pendingReply.isWritten.Store(true)
		reply.pendingReply = nil
	}
	if reply.extension != nil {
		reply.extension.isAnswered.Store(true)
		reply.extension = nil
	}
	if reply.truncation != nil {
		reply.truncation.finish()
		reply.truncation = nil
	}
	if reply.answered != nil {
		cache.mu.Lock()
		for _, name := range reply.mutatedNames {
			cache.suspendTimeoutsLocked(name.Directory, mutationQuietTime)
			if cache.mutations[name] == reply.answered {
				delete(cache.mutations, name)
			}
		}
		cache.mu.Unlock()
		close(reply.answered)
	}
	if !reply.firstGrantTime.IsZero() && time.Since(reply.firstGrantTime) > maxWriteDelay {
		cache.correctLateReply(reply)
	}
	reply.clearGrants()
	reply.mutatedNames, reply.answered, reply.pageDeadline = reply.mutatedNames[:0], nil, time.Time{}
}

// hasAttributes reports whether the reply passes the attributes of an existing file to the kernel.
func (reply *reply) hasAttributes() bool {
	return slices.Contains([]uint32{opcodeLookup, opcodeGetAttr, opcodeSetAttr, opcodeLink, opcodeReadDirPlus}, reply.opcode)
}

func (reply *reply) clearGrants() {
	reply.firstGrantTime = time.Time{}
	reply.granted.Names, reply.granted.Inodes = reply.granted.Names[:0], reply.granted.Inodes[:0]
}

// forgetEntry records that the reply to a successful mutation expires the name in the kernel.
func (cache *kernelCache) forgetEntry(name client.Name) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	delete(cache.entries, name)
}

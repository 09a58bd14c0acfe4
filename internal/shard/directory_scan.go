package shard

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// readAheadFactor is the growth of the number of entries that a scan is expected to read next, up to maxScanEntryCount.
const readAheadFactor, maxScanEntryCount = 4, 4096

// directoryScan follows a client that has listed a busy directory, and may go on to look up each name, as `ls -l` does.
// The listing leases no new file, because a client that only polls would then delay every change of one.
type directoryScan struct {
	directory volume.InodeID
	// lastName is the last name that the client has looked up or been sent since the listing.
	lastName string
	// entryCount is the number of entries that are expected to follow the next lookup in ascending order.
	entryCount int
}

// startScan follows the client's lookups if the page that answers request was to carry attributes, and lacks many.
func (attempt *readAttempt) startScan(request *metapb.ReadDirectory) {
	directory, missingCount := volume.InodeID(request.Directory), len(attempt.response.Names)-len(attempt.response.Inodes)
	if attempt.response.IsDifference && !request.IsBaseLeased {
		missingCount = int(min(namespace.GetEntryCount(attempt.replica.store, directory), maxPageSizeWithInodes))
	}
	if !request.WithInodes || missingCount < maxUnsettledCount || attempt.replica.leasePolicy.IsQueue(directory) {
		return
	}
	if scan := &attempt.attachment.scan; scan.directory != directory || len(request.AfterName) == 0 {
		*scan = directoryScan{directory: directory}
	}
	if attempt.read.isOrdered && !attempt.isHeld(volume.ListingKey(directory)) {
		attempt.replica.retention.policy.ExpectReads(directory, missingCount, attempt.now)
	}
}

// readAhead adds the entries after key to a successful lookup that continues the client's scan.
func (attempt *readAttempt) readAhead(key volume.Key) {
	scan := &attempt.attachment.scan
	if scan.directory != key.Inode || key.Name <= scan.lastName || attempt.acquire != nil || attempt.isParked {
		return
	}
	if attempt.replica.leasePolicy.IsQueue(key.Inode) {
		*scan = directoryScan{} // The lookups are claims, and a lease on the next jobs would delay their consumers.
		return
	}
	count := scan.entryCount
	scan.lastName, scan.entryCount = key.Name, min(max(count, 1)*readAheadFactor, maxScanEntryCount)
	if !attempt.isHeld(volume.ListingKey(key.Inode)) {
		attempt.replica.retention.policy.ContinueScan(key.Inode, count, attempt.now)
		return
	}
	if count == 0 {
		return
	}
	entries, _, _ := namespace.ReadDirectory(attempt.replica.store, key.Inode, key.Name, min(count, maxPageSizeWithInodes))
	for _, entry := range entries {
		scan.lastName = string(entry.Name)
		attempt.leaseReleasedEntry(key.Inode, entry)
	}
	chain, _ := attempt.getChain(key.Inode)
	attempt.replica.retention.policy.RecordSavedReads(chain, len(attempt.response.Names)-1, attempt.now)
}

// leaseReleasedEntry leases the name and inode of a file, unless the response would have to wait for either.
func (attempt *readAttempt) leaseReleasedEntry(directory volume.InodeID, entry *metapb.DirectoryEntry) {
	replica, name, inode := attempt.replica, volume.NameKey(directory, string(entry.Name)), volume.InodeKey(volume.InodeID(entry.Inode))
	if entry.Type == syscall.S_IFDIR || inode.Inode.Shard() != replica.id || replica.subleases.GetGrant(attempt.attachment.holder, inode) != 0 ||
		!attempt.isCurrent(name) || !attempt.isCurrent(inode) {
		return
	}
	if attributes, isFound := namespace.GetAttributes(replica.store, inode.Inode); isFound {
		attempt.addName(name, entry, true)
		attempt.addInode(attributes)
	}
}

// isCurrent reports whether the region holds key, and no change of it is under way.
func (attempt *readAttempt) isCurrent(key volume.Key) bool {
	replica := attempt.replica
	if _, hasBarrier := replica.getReadBarrier(key); hasBarrier || !attempt.isHeld(key) || namespace.IsBlocked(replica.store, key) {
		return false
	}
	var dependencies lease.Condition
	chain, _ := attempt.getChain(key.Inode)
	replica.release.collectDependencies(key, chain, &dependencies)
	return len(dependencies) == 0
}

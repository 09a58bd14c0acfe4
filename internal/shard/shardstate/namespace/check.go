package namespace

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxLinksInMemory bounds the entries that a check sorts at a time. A larger shard takes several passes.
	maxLinksInMemory = 4 << 20
	// rowsPerPart is the number of inodes and findings after which a check emits a part.
	rowsPerPart = 2048
)

// link is a directory entry for an inode of the same shard.
type link struct {
	inode, directory volume.InodeID
	fileType         uint32
}

type checker struct {
	store kv.Reader
	shard volume.ShardID
	emit  func(*fsckpb.Findings) error
	// err is the first error of emit, which ends the check.
	err      error
	part     *fsckpb.Findings
	rowCount int
	// tops caches getTop for the directories seen so far.
	tops      map[volume.InodeID]volume.InodeID
	inodes    inodePage
	snapshots *Catalog
	tenants   tenantCheck
	// isUnconfirmed marks the chunks that need not have a copy yet.
	isUnconfirmed map[chunkID]bool
	// The sums over all inodes, to compare with the tables' sizes.
	inodeCount, directoryCount, orphanCount, entryCount, xattrCount, undoCount, uploadLockCount uint64
}

// CheckShard verifies the invariants of a shard's state, which must not change
// meanwhile. It passes its findings to emit in parts, and returns emit's first error.
func CheckShard(store kv.Reader, shard volume.ShardID, emit func(*fsckpb.Findings) error) error {
	c := &checker{store: store, shard: shard, emit: emit, part: &fsckpb.Findings{}, tops: map[volume.InodeID]volume.InodeID{}}
	c.isUnconfirmed, c.snapshots = getUnconfirmedChunks(store), LoadCatalog(store)
	c.tenants = tenantCheck{LoadTenants(store), map[uint64]*metapb.TenantRow{}}
	usage := GetUsage(store)
	c.checkTree(usage.InodeCount)
	queues := c.checkQueues(usage)
	c.compareCount("the number of queued orphans", usage.QueueLengths[metapb.Queue_QUEUE_ORPHANS], c.orphanCount)
	c.compareCount("the number of undo records", c.countRows(makeKey(tableUndo)), c.undoCount)
	c.checkLocks(queues.claimCount + c.uploadLockCount)
	c.checkContent(usage, queues.erasedRanges)
	c.checkRetention()
	c.checkTenantRows()
	c.part.Totals = &fsckpb.Totals{Usage: usage, DirectoryCount: c.directoryCount}
	c.flush()
	return c.err
}

// checkTree checks the inodes, entries and extended attributes. inodeCount is the stored counter.
func (c *checker) checkTree(inodeCount uint64) {
	passCount := inodeCount/maxLinksInMemory + 1
	for pass := range passCount {
		c.checkInodes(func(inode volume.InodeID) bool { return uint64(inode)%passCount == pass })
	}
	if c.shard == volume.RootInode.Shard() && loadInode(c.store, volume.RootInode) == nil {
		c.report(volume.RootInode, "the root directory is missing")
	}
	c.compareCount("the inode counter", inodeCount, c.inodeCount)
	c.compareCount("the number of directory entries", c.countRows(makeKey(tableEntries)), c.entryCount)
	c.compareCount("the number of extended attributes", c.countRows(makeKey(tableXattrs)), c.xattrCount)
}

func (c *checker) flush() {
	if c.err == nil {
		c.err = c.emit(c.part)
	}
	c.part, c.rowCount = &fsckpb.Findings{}, 0
}

// addRow returns the part to which one finding may be added.
func (c *checker) addRow() *fsckpb.Findings {
	if c.rowCount++; c.rowCount > rowsPerPart {
		c.flush()
	}
	return c.part
}

func (c *checker) report(inode volume.InodeID, format string, arguments ...any) {
	part := c.addRow()
	part.Problems = append(part.Problems, &fsckpb.Problem{Inode: uint64(inode), Description: fmt.Sprintf(format, arguments...)})
}

func (c *checker) compareCount(name string, actual, expected uint64) {
	if actual != expected {
		c.report(0, "in shard %d, %s is %d, expected %d", c.shard, name, actual, expected)
	}
}

// scan visits the rows whose keys start with prefix.
func (c *checker) scan(prefix []byte, visit func(key, value []byte)) {
	c.store.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		visit(key, value)
		return c.err == nil
	})
}

func (c *checker) countRows(prefix []byte) (count uint64) {
	c.scan(prefix, func(_, _ []byte) { count++ })
	return count
}

// getKeyNumber returns the number at position in a key of makeKey.
func getKeyNumber(key []byte, position int) uint64 {
	return binary.BigEndian.Uint64(key[1+8*position:])
}

// checkInodes checks the selected inodes and the local entries that name them.
func (c *checker) checkInodes(isSelected func(volume.InodeID) bool) {
	var links []link
	c.scan(makeKey(tableEntries), func(key, value []byte) {
		entry := &metapb.DirectoryEntry{}
		kv.Decode(key, value, entry)
		if inode := volume.InodeID(entry.Inode); inode.Shard() == c.shard && isSelected(inode) {
			links = append(links, link{inode, volume.InodeID(getKeyNumber(key, 0)), entry.Type})
		}
	})
	slices.SortFunc(links, func(a, b link) int { return cmp.Compare(a.inode, b.inode) })
	reportDangling := func(below volume.InodeID) {
		for ; len(links) > 0 && links[0].inode < below; links = links[1:] {
			c.report(links[0].inode, "the inode is missing, but directory %d has an entry for it", links[0].directory)
		}
	}
	c.scan(makeKey(tableInodes), func(key, value []byte) {
		inode := volume.InodeID(getKeyNumber(key, 0))
		if !isSelected(inode) {
			return
		}
		reportDangling(inode)
		linkCount := 0
		for linkCount < len(links) && links[linkCount].inode == inode {
			linkCount++
		}
		record := &inodeRecord{}
		kv.Decode(key, value, record)
		if record.Attributes.GetInode() == uint64(inode) {
			c.checkInode(record, links[:linkCount])
		} else {
			c.report(inode, "the record describes inode %d", record.Attributes.GetInode())
		}
		links = links[linkCount:]
	})
	reportDangling(^volume.InodeID(0))
}

func (c *checker) checkInode(record *inodeRecord, links []link) {
	c.addRow()
	c.inodeCount++
	attributes := record.Attributes
	if attributes.LinkCount == 0 {
		c.orphanCount++
	}
	c.undoCount += uint64(len(record.PendingWrites))
	if len(record.PendingWrites) > 0 {
		c.uploadLockCount++
	}
	if attributes.XattrCount > 0 {
		c.xattrCount += uint64(attributes.XattrCount)
		if count := c.countRows(makeXattrKey(record.id(), nil)); count != uint64(attributes.XattrCount) {
			c.report(record.id(), "it has %d extended attributes, but counts %d", count, attributes.XattrCount)
		}
	}
	expectedLinkCount := attributes.LinkCount
	if posix.IsDirectory(attributes.Mode) {
		c.checkDirectoryEntries(record)
		if expectedLinkCount = min(expectedLinkCount, 1); record.id() == volume.RootInode {
			expectedLinkCount = 0
		}
		if (attributes.Parent != 0) != (expectedLinkCount != 0) {
			c.report(record.id(), "the directory has link count %d and parent %d", attributes.LinkCount, attributes.Parent)
		}
	}
	c.checkLabel(record, links)
	c.checkLinks(record, links, expectedLinkCount)
}

func (c *checker) checkLinks(record *inodeRecord, links []link, expectedCount uint32) {
	for _, link := range links {
		if link.fileType != record.fileType() {
			c.report(record.id(), "its type is %#o, but its entry in directory %d says %#o", record.fileType(), link.directory, link.fileType)
		}
	}
	if uint32(len(links))+record.RemoteLinkCount != expectedCount {
		c.report(record.id(), "%d entries of its shard and %d of others name it, but its link count requires %d", len(links), record.RemoteLinkCount, expectedCount)
	}
	remote := &fsckpb.RemotelyLinkedInode{Inode: uint64(record.id()), Type: record.fileType(), RemoteLinkCount: record.RemoteLinkCount}
	remote.Tenant = record.Attributes.Tenant
	switch parent := volume.InodeID(record.Attributes.Parent); {
	case parent == 0:
	case parent.Shard() != c.shard && record.Attributes.LinkCount == 0: // No operation can correct that parent, and the inode is about to be collected.
	case parent.Shard() != c.shard:
		remote.RemoteParent = uint64(parent)
	case !slices.ContainsFunc(links, func(link link) bool { return link.directory == parent }):
		c.report(record.id(), "its parent %d has no entry for it", parent)
	}
	if remote.RemoteLinkCount > 0 || remote.RemoteParent != 0 {
		part := c.addRow()
		part.RemotelyLinkedInodes = append(part.RemotelyLinkedInodes, remote)
	}
}

func (c *checker) checkDirectoryEntries(directory *inodeRecord) {
	c.directoryCount++
	top := c.getTop(directory.id())
	var entryCount uint64
	expectedLinkCount := uint32(2)
	prefix := makeEntryKey(directory.id(), "")
	c.scan(prefix, func(key, value []byte) {
		entry := &metapb.DirectoryEntry{}
		kv.Decode(key, value, entry)
		entryCount++
		if entry.Type == syscall.S_IFDIR {
			expectedLinkCount++
		}
		if volume.InodeID(entry.Inode).Shard() != c.shard {
			entry.Name = slices.Clone(key[len(prefix):])
			part := c.addRow()
			part.RemoteEntries = append(part.RemoteEntries, &fsckpb.RemoteEntry{
				Directory: uint64(directory.id()), Entry: entry, Top: uint64(top), Tenant: c.tenants.getActiveLabel(directory.Attributes),
			})
		}
	})
	c.entryCount += entryCount
	if entryCount != directory.EntryCount {
		c.report(directory.id(), "the directory has %d entries, but counts %d", entryCount, directory.EntryCount)
	}
	if linkCount := directory.Attributes.LinkCount; linkCount != expectedLinkCount && (linkCount != 0 || entryCount != 0) {
		c.report(directory.id(), "the directory's link count is %d, expected %d", linkCount, expectedLinkCount)
	}
}

// getTop returns the highest ancestor of directory within the shard, and reports a cycle on the way.
func (c *checker) getTop(directory volume.InodeID) volume.InodeID {
	isOnPath := map[volume.InodeID]bool{}
	for c.tops[directory] == 0 {
		if isOnPath[directory] {
			c.report(directory, "the directory is its own ancestor, so the root does not reach it")
			break
		}
		isOnPath[directory] = true
		parent, _ := GetParent(c.store, directory)
		if parent == 0 || parent.Shard() != c.shard {
			break
		}
		directory = parent
	}
	top := cmp.Or(c.tops[directory], directory)
	for visited := range isOnPath {
		c.tops[visited] = top
	}
	return top
}

// queueSummary is what the other checks need to know of the queues.
type queueSummary struct {
	claimCount   uint64
	erasedRanges map[volume.InodeID][]*metapb.LayerRange
}

func (c *checker) checkQueues(usage *metapb.Usage) queueSummary {
	summary := queueSummary{erasedRanges: map[volume.InodeID][]*metapb.LayerRange{}}
	lengths := map[metapb.Queue]uint64{}
	c.scan(makeKey(tableQueues), func(key, value []byte) {
		item := &metapb.QueueItem{}
		kv.Decode(key, value, item)
		lengths[item.Queue]++
		inode := volume.InodeID(item.Inode)
		switch item.Queue {
		case metapb.Queue_QUEUE_ERASED_RANGES:
			summary.erasedRanges[inode] = append(summary.erasedRanges[inode], item.Range)
		case metapb.Queue_QUEUE_ORPHANS:
			if attributes, isFound := GetAttributes(c.store, inode); !isFound || attributes.LinkCount != 0 {
				c.report(inode, "it is queued for removal, but is missing or linked")
			}
		case metapb.Queue_QUEUE_GARBAGE:
			if chunk := item.Chunks[0]; c.snapshots.IsChunkNeeded(c.store, chunk) {
				c.report(volume.InodeID(chunk.Inode), "chunk %d of session %d is queued for deletion, but is referenced", chunk.Counter, chunk.Session)
			}
		case metapb.Queue_QUEUE_INTENTS:
			intent := &metapb.TransactionRecord{}
			kv.GetMessage(c.store, makeTransactionKey(tableIntents, item.Transaction), intent)
			summary.claimCount += uint64(len(intent.Claims))
			for _, change := range posix.DeriveLinkChanges(intent.Transaction.GetEntries()) {
				part := c.addRow()
				part.UndecidedInodes = append(part.UndecidedInodes, uint64(change.Inode))
			}
		}
	})
	c.scan(makeKey(tableErasures), func(key, value []byte) {
		inode := volume.InodeID(getKeyNumber(key, 0))
		if count, queuedCount := decodeNumber(key, value), len(summary.erasedRanges[inode]); count != uint64(queuedCount) {
			c.report(inode, "it has %d queued erased ranges, but counts %d", queuedCount, count)
		}
	})
	for queue, length := range usage.QueueLengths {
		c.compareCount("the counter of "+metapb.Queue(queue).String(), length, lengths[metapb.Queue(queue)])
	}
	c.compareCount("the number of transaction records", c.countRows(makeKey(tableIntents)),
		lengths[metapb.Queue_QUEUE_INTENTS]+lengths[metapb.Queue_QUEUE_OUTCOMES])
	return summary
}

func (c *checker) checkLocks(expectedCount uint64) {
	var holderCount uint64
	c.scan(makeKey(tableKeyLocks), func(key, value []byte) {
		lock := &metapb.KeyLock{}
		kv.Decode(key, value, lock)
		holderCount += uint64(len(lock.Holders))
	})
	c.compareCount("the number of key locks", holderCount, expectedCount)
}

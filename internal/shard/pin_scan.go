package shard

import (
	"maps"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxPinScanWork bounds the entries that one round reads. A directory counts as directoryScanWork entries.
	maxPinScanWork    = 4096
	directoryScanWork = 16
	// maxUnreportedCount bounds the children that wait for one shard. The scan pauses there.
	maxUnreportedCount = 16 << 10
)

// pinScan finds the inodes of other shards that pinned directories name. An inode follows a parent in another shard
// only through a record, and one that was moved there has none. A new leader scans again.
type pinScan struct {
	shard volume.ShardID
	// scannedVersions holds the version of each pinned record whose subtree was added to cursors.
	scannedVersions map[volume.InodeID]uint64
	cursors         []scanCursor
	// unreported holds the children that their shards have not acknowledged, oldest first.
	unreported map[volume.ShardID][]uint64
}

type scanCursor struct {
	directory volume.InodeID
	afterName string
}

func newPinScan(shard volume.ShardID) pinScan {
	return pinScan{shard: shard, scannedVersions: map[volume.InodeID]uint64{}, unreported: map[volume.ShardID][]uint64{}}
}

// observeRecord starts the scan of a new pin. record may be nil.
func (scan *pinScan) observeRecord(inode volume.InodeID, record *metapb.OwnershipRecord) {
	if record.GetIsPinned() && scan.scannedVersions[inode] != record.Version {
		scan.scannedVersions[inode], scan.cursors = record.Version, append(scan.cursors, scanCursor{directory: inode})
	}
}

// observeChanges adds what an entry has moved into pinned directories.
func (scan *pinScan) observeChanges(state *shardstate.State, store kv.Reader, changes []shardstate.Change) {
	if len(scan.scannedVersions) == 0 {
		return
	}
	for _, change := range changes {
		if _, record := state.Records.Find(change.Chain); change.Key.Kind == volume.KindName && record.IsPinned {
			entry, _ := namespace.Lookup(store, change.Key.Inode, change.Key.Name)
			scan.addEntry(entry)
		}
	}
}

func (scan *pinScan) addEntry(entry *metapb.DirectoryEntry) {
	switch inode := volume.InodeID(entry.GetInode()); {
	case inode == 0:
	case inode.Shard() != scan.shard:
		scan.unreported[inode.Shard()] = append(scan.unreported[inode.Shard()], entry.Inode)
	case entry.Type == syscall.S_IFDIR:
		scan.cursors = append(scan.cursors, scanCursor{directory: inode})
	}
}

func (scan *pinScan) isPaused() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(scan.unreported)), func(children []uint64) bool { return len(children) >= maxUnreportedCount })
}

// advance continues the scan, and adds the unreported children to the requests of round.
func (scan *pinScan) advance(store kv.Reader, round *OwnershipRound) {
	for work := 0; work < maxPinScanWork && len(scan.cursors) > 0 && !scan.isPaused(); {
		cursor := scan.cursors[len(scan.cursors)-1]
		scan.cursors = scan.cursors[:len(scan.cursors)-1]
		entries, isEnd, errno := namespace.ReadDirectory(store, cursor.directory, cursor.afterName, maxPinScanWork-work)
		if errno == 0 && !isEnd {
			scan.cursors = append(scan.cursors, scanCursor{cursor.directory, string(entries[len(entries)-1].Name)})
		}
		for _, entry := range entries {
			scan.addEntry(entry)
		}
		work += directoryScanWork + len(entries)
	}
	for shard, children := range scan.unreported {
		round.getRequest(shard).PinnedChildren = children[:min(len(children), maxRoundHandoffCount)]
	}
}

// acknowledge drops the children of a request that was answered.
func (scan *pinScan) acknowledge(request *metapb.TrafficRequest) {
	shard := volume.ShardID(request.Shard)
	if scan.unreported[shard] = scan.unreported[shard][len(request.PinnedChildren):]; len(scan.unreported[shard]) == 0 {
		delete(scan.unreported, shard)
	}
}

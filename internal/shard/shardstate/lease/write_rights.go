package lease

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// MaxWriteRightCount bounds the stored rights of one shard. Past it, the least recently used return to their owners.
	MaxWriteRightCount = 32 << 10
	// writeRightIdleTime is the time without use after which a stored right returns to the owner.
	writeRightIdleTime = 10 * time.Minute
	// writeRightRenewalInterval is the least time between two stores of a right that is in use.
	writeRightRenewalInterval = 5 * time.Second

	writeRightPrefix = kv.LeaseBase + 1
)

// Modes of write leases and write rights.
const (
	ModeExclusive = metapb.WriteMode_WRITE_MODE_EXCLUSIVE
	ModeAppend    = metapb.WriteMode_WRITE_MODE_APPEND
	ModeObserve   = metapb.WriteMode_WRITE_MODE_OBSERVE
)

// WriteRight names the regions whose replicas may grant write leases on one inode. An exclusive right has at most one region.
type WriteRight struct {
	Mode    metapb.WriteMode
	Regions volume.RegionSet
}

// NewExclusiveRight returns the right that region alone has.
func NewExclusiveRight(region volume.Region) WriteRight {
	return WriteRight{Mode: ModeExclusive, Regions: volume.RegionSet(0).With(region)}
}

// Covers reports whether region may grant leases of mode.
func (right WriteRight) Covers(region volume.Region, mode metapb.WriteMode) bool {
	return right.Regions.Has(region) && (right.Mode == ModeExclusive || right.Mode == mode)
}

// Extend returns the right that covers region and mode, and keeps as much of right as is compatible with them.
func (right WriteRight) Extend(region volume.Region, mode metapb.WriteMode) WriteRight {
	switch {
	case right.Covers(region, mode):
		return right
	case mode != ModeExclusive && (right.Mode == mode || right.Mode == ModeExclusive):
		return WriteRight{Mode: mode, Regions: right.Regions.With(region)}
	default:
		return WriteRight{Mode: mode, Regions: volume.RegionSet(0).With(region)}
	}
}

// GetLosers returns the regions that may have granted leases which next does not cover.
func (right WriteRight) GetLosers(next WriteRight) (losers volume.RegionSet) {
	for region := range right.Regions.All() {
		if !next.Covers(region, right.Mode) {
			losers = losers.With(region)
		}
	}
	return losers
}

// Timestamp is a reading of one region's wall clock. The clocks of two regions can differ by any offset.
type Timestamp struct {
	time.Time
	// Region is nil if the cluster version does not record it.
	Region *uint32
}

// WriteRights is the replicated set of the rights that differ from the default, by which an inode's owner has it exclusively.
type WriteRights struct {
	// stored is ordered by log index. The order within one index is not stored, so nothing may depend on it.
	stored *simplelru.LRU[volume.InodeID, *metapb.WriteRight]
}

// LoadWriteRights reads all rights from store.
func LoadWriteRights(store kv.Reader) *WriteRights {
	loaded := map[volume.InodeID]*metapb.WriteRight{}
	store.Scan([]byte{writeRightPrefix}, []byte{writeRightPrefix + 1}, func(key, value []byte) bool {
		right := &metapb.WriteRight{}
		kv.Decode(key, value, right)
		loaded[volume.InodeID(binary.BigEndian.Uint64(key[1:]))] = right
		return true
	})
	stored, _ := simplelru.NewLRU[volume.InodeID, *metapb.WriteRight](math.MaxInt, nil) // It fails only for a size below 1.
	for _, inode := range slices.SortedFunc(maps.Keys(loaded), func(left, right volume.InodeID) int {
		return cmp.Compare(loaded[left].Index, loaded[right].Index)
	}) {
		stored.Add(inode, loaded[inode])
	}
	return &WriteRights{stored: stored}
}

// Get returns the stored right to inode.
func (rights *WriteRights) Get(inode volume.InodeID) (right WriteRight, isStored bool) {
	stored, isStored := rights.stored.Peek(inode)
	return decodeWriteRight(stored), isStored
}

func decodeWriteRight(stored *metapb.WriteRight) WriteRight {
	return WriteRight{Mode: stored.GetMode(), Regions: volume.RegionSet(stored.GetRegions())}
}

// Set stores right on behalf of the entry with this index and time.
func (rights *WriteRights) Set(store kv.Writer, inode volume.InodeID, right WriteRight, index uint64, now Timestamp) {
	stored := &metapb.WriteRight{
		Mode: right.Mode, Regions: uint32(right.Regions), Index: index, UnixNanoseconds: now.UnixNano(), ClockRegion: now.Region,
	}
	rights.stored.Add(inode, stored)
	kv.SetMessage(store, encodeWriteRightKey(inode), stored)
}

// Renew records a use of the stored right to inode by region.
func (rights *WriteRights) Renew(store kv.Writer, inode volume.InodeID, region volume.Region, index uint64, now Timestamp) {
	stored, _ := rights.stored.Peek(inode)
	if right := decodeWriteRight(stored); right.Regions.Has(region) && getAge(stored, now) >= writeRightRenewalInterval {
		rights.Set(store, inode, right, index, now)
	}
}

// getAge also counts a time in the future, which a stepped wall clock leaves behind.
func getAge(stored *metapb.WriteRight, now Timestamp) time.Duration {
	return now.Sub(time.Unix(0, stored.UnixNanoseconds)).Abs()
}

// isIdle compares only readings of one clock. An offset above writeRightIdleTime would otherwise evict each right at once.
func isIdle(stored *metapb.WriteRight, now Timestamp) bool {
	isSameClock := stored.ClockRegion == nil || now.Region != nil && *stored.ClockRegion == *now.Region
	return isSameClock && getAge(stored, now) >= writeRightIdleTime
}

// Remove deletes the stored right to inode, if there is one.
func (rights *WriteRights) Remove(store kv.Writer, inode volume.InodeID) {
	if rights.stored.Remove(inode) {
		store.Delete(encodeWriteRightKey(inode))
	}
}

// Evict removes rights that are idle or past MaxWriteRightCount, and passes each to visit. It removes all rights of one entry
// or none, so the result does not depend on whether the table was loaded or built. It removes about limit idle ones.
func (rights *WriteRights) Evict(store kv.Writer, now Timestamp, limit int, visit func(volume.InodeID, WriteRight)) {
	var lastIndex uint64
	for count := 0; ; count++ {
		inode, stored, isFound := rights.stored.GetOldest()
		if !isFound {
			return
		}
		isDue := rights.stored.Len() > MaxWriteRightCount || count < limit && isIdle(stored, now)
		if !isDue && stored.Index != lastIndex {
			return
		}
		lastIndex = stored.Index
		rights.Remove(store, inode)
		visit(inode, decodeWriteRight(stored))
	}
}

func encodeWriteRightKey(inode volume.InodeID) []byte {
	return binary.BigEndian.AppendUint64([]byte{writeRightPrefix}, uint64(inode))
}

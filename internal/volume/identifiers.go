// Package volume defines the identifiers and limits that all layers share.
package volume

import (
	"iter"
	"math/bits"
)

// ShardID identifies a fixed slice of the inode space. It is also the ID of
// the Raft group that replicates the shard.
type ShardID uint32

// InodeID is an inode number: the shard in bits 56 to 62, a range that the
// control log delegates to one session in bits 24 to 55, and a counter in bits
// 0 to 23. Inode numbers are never reused.
type InodeID uint64

// SessionID identifies a client session. IDs increase and are never reused.
type SessionID uint64

// NodeID identifies a server process and its data directory. 0 is no node.
type NodeID uint32

const (
	// RootInode is the root directory. It is in shard 0 and range 0.
	RootInode InodeID = 1
	// InodesPerRange is the number of counters in one delegated range.
	InodesPerRange = 1 << counterBits

	counterBits = 24
	shardShift  = 56
)

// NewInodeID combines the three fields of an inode number.
func NewInodeID(shard ShardID, inodeRange, counter uint32) InodeID {
	return InodeID(shard)<<shardShift | InodeID(inodeRange)<<counterBits | InodeID(counter%InodesPerRange)
}

// Shard returns the shard that stores the inode.
func (inode InodeID) Shard() ShardID { return ShardID(inode >> shardShift) }

// Region is the index of a region in the cluster configuration.
type Region uint8

// RegionCount is the number of regions in every cluster.
const RegionCount = 3

// RegionSet is a bit set of regions.
type RegionSet uint8

// AllRegions contains every region.
const AllRegions RegionSet = 1<<RegionCount - 1

// Has reports whether region is in the set.
func (set RegionSet) Has(region Region) bool { return set&(1<<region) != 0 }

// With returns the set with region added.
func (set RegionSet) With(region Region) RegionSet { return set | 1<<region }

// Without returns the set with region removed.
func (set RegionSet) Without(region Region) RegionSet { return set &^ (1 << region) }

// Count returns the number of regions in the set.
func (set RegionSet) Count() int { return bits.OnesCount8(uint8(set)) }

// All iterates over the regions of the set in ascending order.
func (set RegionSet) All() iter.Seq[Region] {
	return func(yield func(Region) bool) {
		for region := range Region(RegionCount) {
			if set.Has(region) && !yield(region) {
				return
			}
		}
	}
}

package shardstate

import (
	"slices"

	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxParentCount is the size at which parentCache starts over.
	maxParentCount = 32 << 10
	// maxChainLength stops a walk through a parent cycle, which only a faulty client can make.
	maxChainLength = 64 << 10
	// Chains are cut from blocks of chainBlockLength inodes. One of up to typicalChainLength needs no allocation of its own.
	chainBlockLength, typicalChainLength = 256, 16
)

// Chain lists an inode and then its ancestors, as far as they are in its shard.
type Chain []volume.InodeID

// GetParent returns the second inode of the chain, or 0.
func (chain Chain) GetParent() volume.InodeID {
	if len(chain) < 2 {
		return 0
	}
	return chain[1]
}

// parentCache remembers the parents of existing inodes.
type parentCache struct {
	byInode map[volume.InodeID]volume.InodeID
	// isPinned is set during an entry. The entry may use a parent that it has changed since,
	// and must do so on every replica, so nothing is evicted then.
	isPinned bool
	// lastChain is the last chain that was found, unless a parent has been forgotten since.
	lastChain Chain
	// freeBlock is the empty remainder of the current block.
	freeBlock Chain
}

func (parents *parentCache) forget(inode volume.InodeID) {
	delete(parents.byInode, inode)
	parents.lastChain = nil
}

// GetChain returns the chain of inode, which the caller must not modify, and whether the inode exists.
func (state *State) GetChain(store kv.Reader, inode volume.InodeID) (chain Chain, isFound bool) {
	parents := &state.parents
	// The keys of one request are mostly those of a file and its directory.
	for start, known := range parents.lastChain[:min(len(parents.lastChain), 2)] {
		if known == inode {
			return parents.lastChain[start:], true
		}
	}
	if cap(parents.freeBlock) < typicalChainLength {
		parents.freeBlock = make(Chain, 0, chainBlockLength)
	}
	chain = parents.freeBlock
	chain = append(chain, inode)
	parent, isFound := state.GetParent(store, inode)
	isComplete := isFound
	for parent != 0 && parent != inode && parent.Shard() == state.shard && len(chain) < maxChainLength {
		inode, chain = parent, append(chain, parent)
		parent, isComplete = state.GetParent(store, inode)
	}
	usedCount := min(len(chain), cap(parents.freeBlock))
	chain, parents.freeBlock = slices.Clip(chain), parents.freeBlock[usedCount:usedCount]
	// An absent inode can be created without being forgotten first, and a chain that was cut off is no suffix of another.
	if isComplete && len(chain) < maxChainLength {
		parents.lastChain = chain
	}
	return chain, isFound
}

// GetParent returns a directory that has an entry for inode, or 0. It may be in another shard.
func (state *State) GetParent(store kv.Reader, inode volume.InodeID) (parent volume.InodeID, isFound bool) {
	parents := &state.parents
	if parent, isFound = parents.byInode[inode]; isFound {
		return parent, true
	}
	if parent, isFound = namespace.GetParent(store, inode); isFound {
		if !parents.isPinned {
			parents.makeRoom()
		}
		parents.byInode[inode] = parent
	}
	return parent, isFound
}

func (parents *parentCache) makeRoom() {
	if len(parents.byInode) >= maxParentCount {
		clear(parents.byInode)
		parents.lastChain = nil
	}
}

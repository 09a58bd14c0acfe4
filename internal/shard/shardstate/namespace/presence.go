package namespace

import (
	"encoding/binary"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/internal/storage/kv"
)

const (
	// presenceBlockSize is the count of consecutive numbers that one scan loads.
	presenceBlockSize = 4096
	// maxPresenceBlockCount allows one block of inodes and one of chunks for each of 2,048 writing sessions, in about 3 MiB.
	maxPresenceBlockCount = 4096
)

// PresenceFilter caches which inode and chunk IDs exist, so Apply skips point lookups. Sessions number
// both consecutively, so one scan of the store answers for thousands. It changes no result.
//
// It belongs to one store, and must be discarded if anything but this package writes there.
type PresenceFilter struct {
	blocks *simplelru.LRU[presenceBlockID, *presenceBlock]
}

// presenceBlockID is the first key of a block, padded with zeros.
type presenceBlockID [1 + 2*8]byte

// presenceBlock has a bit for each number whose key is in the store, or has been.
type presenceBlock [presenceBlockSize / 64]uint64

func (block *presenceBlock) add(offset uint64) { block[offset/64] |= 1 << (offset % 64) }
func (block *presenceBlock) contains(offset uint64) bool {
	return block[offset/64]&(1<<(offset%64)) != 0
}

// NewPresenceFilter returns a filter that knows nothing yet.
func NewPresenceFilter() *PresenceFilter {
	blocks, _ := simplelru.NewLRU[presenceBlockID, *presenceBlock](maxPresenceBlockCount, nil) // Fails only for a size below 1.
	return &PresenceFilter{blocks: blocks}
}

// locateKey splits a key that ends in a number.
func locateKey(key []byte) (id presenceBlockID, offset uint64) {
	numberStart := copy(id[:], key) - 8
	number := binary.BigEndian.Uint64(key[numberStart:])
	binary.BigEndian.PutUint64(id[numberStart:], number-number%presenceBlockSize)
	return id, number % presenceBlockSize
}

// mayContain is false only if store lacks key. A nil filter knows nothing.
func (filter *PresenceFilter) mayContain(store kv.Reader, key []byte) bool {
	if filter == nil {
		return true
	}
	id, offset := locateKey(key)
	block, isLoaded := filter.blocks.Get(id)
	if !isLoaded {
		block = loadPresenceBlock(store, id, len(key))
		filter.blocks.Add(id, block)
	}
	return block.contains(offset)
}

func loadPresenceBlock(store kv.Reader, id presenceBlockID, keySize int) *presenceBlock {
	block, last := &presenceBlock{}, id
	binary.BigEndian.PutUint64(last[keySize-8:], binary.BigEndian.Uint64(id[keySize-8:])+presenceBlockSize-1)
	store.Scan(id[:keySize], append(last[:keySize:keySize], 0), func(key, _ []byte) bool {
		_, offset := locateKey(key)
		block.add(offset)
		return true
	})
	return block
}

// add must accompany the first write of each inode key and chunk key.
func (filter *PresenceFilter) add(key []byte) {
	if filter == nil {
		return
	}
	id, offset := locateKey(key)
	if block, isLoaded := filter.blocks.Peek(id); isLoaded {
		block.add(offset)
	}
}

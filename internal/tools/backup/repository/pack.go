package repository

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"strings"

	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup/objectstore"
)

const (
	packDirectory = "packs"
	maxPackSize   = 16 << 20
	// blockSize is the unit in which a compaction keeps parts of a pack, in bytes.
	blockSize = 32 << 10
	// sparseSuffix ends the name of a compacted pack, which holds a blockSet and then those blocks.
	sparseSuffix       = ".sparse"
	maxCachedPackCount = 16 << 10
)

type packID struct{ runNumber, nonce uint64 }

func getPackID(reference *backuppb.BlobReference) packID {
	return packID{reference.GetRunNumber(), reference.GetPackNonce()}
}

func (id packID) getName() string {
	return fmt.Sprintf("%s/%02x/%016x-%016x", packDirectory, id.nonce>>56, id.nonce, id.runNumber)
}

// parsePackName returns the pack whose name starts name, and the rest of name.
func parsePackName(name string) (id packID, suffix string, isValid bool) {
	var directoryNumber uint8
	_, err := fmt.Sscanf(name, packDirectory+"/%02x/%016x-%016x", &directoryNumber, &id.nonce, &id.runNumber)
	suffix, hasPrefix := strings.CutPrefix(name, id.getName())
	return id, suffix, err == nil && hasPrefix
}

// blockSet has a bit for each block of a pack, from the lowest bit of the first byte on.
type blockSet [maxPackSize / blockSize / 8]byte

func (set *blockSet) hasBlock(index int) bool { return set[index/8]>>(index%8)&1 != 0 }
func (set *blockSet) addBlock(index int)      { set[index/8] |= 1 << (index % 8) }

func (set *blockSet) countBlocksBefore(index int) (count int) {
	for _, octet := range set[:index/8] {
		count += bits.OnesCount8(octet)
	}
	if index%8 != 0 {
		count += bits.OnesCount8(set[index/8] << (8 - index%8))
	}
	return count
}

// locateByte returns the position in a compacted pack of the byte at offset of the original one.
func (set *blockSet) locateByte(offset int) int {
	return len(set) + set.countBlocksBefore(offset/blockSize)*blockSize + offset%blockSize
}

// readStoredBytes returns what the pack has where reference points, which is wrong if a compaction has replaced the pack meanwhile.
func (repository *Repository) readStoredBytes(ctx context.Context, reference *backuppb.BlobReference) ([]byte, error) {
	id, size := getPackID(reference), int64(reference.StoredSize)
	blocks, isSparse := repository.sparseBlocks.Get(id)
	if !isSparse {
		// A compaction writes the sparse pack before it deletes the original.
		data, err := repository.store.ReadRange(ctx, id.getName(), int64(reference.Offset), size)
		// S3 refuses the read of an absent object to a caller that may not list the bucket.
		isRefused := errors.Is(err, fs.ErrPermission)
		if !errors.Is(err, objectstore.ErrNotFound) && !isRefused {
			return data, err
		}
		header, sparseErr := repository.store.ReadRange(ctx, id.getName()+sparseSuffix, 0, int64(len(blocks)))
		if sparseErr != nil && isRefused {
			return nil, err
		} else if sparseErr != nil {
			return nil, sparseErr
		}
		copy(blocks[:], header)
		repository.sparseBlocks.Add(id, blocks)
	}
	return repository.store.ReadRange(ctx, id.getName()+sparseSuffix, int64(blocks.locateByte(int(reference.Offset))), size)
}

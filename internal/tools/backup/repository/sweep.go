package repository

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup/objectstore"
)

const maxConcurrentSweepCount = 8

// LiveSet has the blocks of the blobs that are needed. Its zero value is empty, and AddBlob is safe for concurrent use.
type LiveSet struct {
	mu    sync.Mutex
	packs map[packID]*blockSet
}

// AddBlob fails only for an invalid reference.
func (live *LiveSet) AddBlob(reference *backuppb.BlobReference) error {
	if err := checkReference(reference); err != nil {
		return err
	}
	live.mu.Lock()
	defer live.mu.Unlock()
	if live.packs == nil {
		live.packs = map[packID]*blockSet{}
	}
	blocks := live.packs[getPackID(reference)]
	if blocks == nil {
		blocks = &blockSet{}
		live.packs[getPackID(reference)] = blocks
	}
	for index := reference.Offset / blockSize; index <= (reference.Offset+reference.StoredSize-1)/blockSize; index++ {
		blocks.addBlock(int(index))
	}
	return nil
}

// Sweep deletes the packs that have no live block, and compacts those that are less than half live. live must have every blob
// that a root of catalog reaches. Packs of the catalog's unfinished run, and of later runs, stay. It adds to freedSize, in bytes.
func (repository *Repository) Sweep(ctx context.Context, catalog *backuppb.Catalog, live *LiveSet, freedSize *atomic.Uint64) error {
	tasks, taskCtx := errgroup.WithContext(ctx)
	tasks.SetLimit(maxConcurrentSweepCount)
	var mu sync.Mutex
	// deferredNames are the packs whose compaction has found no space.
	var deferredNames []string
	for object, err := range repository.store.List(taskCtx, packDirectory) {
		if err != nil {
			tasks.Go(func() error { return err })
			break
		}
		id, suffix, isPack := parsePackName(object.Name)
		isPartial := strings.Contains(suffix, objectstore.PartialInfix)
		switch blocks := live.packs[id]; {
		case !isPack || suffix != "" && suffix != sparseSuffix && !isPartial:
		case id.runNumber > catalog.LastRunNumber || id.runNumber == catalog.Run.GetNumber():
		case blocks == nil || isPartial:
			tasks.Go(func() error {
				err := repository.store.Delete(taskCtx, object.Name)
				if err == nil {
					freedSize.Add(uint64(object.Size))
				}
				return err
			})
		case 2*int64(blocks.locateByte(maxPackSize)) < object.Size:
			tasks.Go(func() error {
				err := repository.compactPack(taskCtx, id, object.Name, blocks, freedSize)
				if !IsFull(err) {
					return err
				}
				mu.Lock()
				defer mu.Unlock()
				deferredNames = append(deferredNames, object.Name)
				return nil
			})
		}
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	// The originals come first: each frees space by itself, which a compacted pack may need.
	slices.SortFunc(deferredNames, func(first, second string) int { return len(first) - len(second) })
	for _, name := range deferredNames {
		id, _, _ := parsePackName(name)
		err := repository.compactPack(ctx, id, name, live.packs[id], freedSize)
		if IsFull(err) && repository.discardDeadBlocks(id, name, live.packs[id]) == nil {
			err = repository.compactPack(ctx, id, name, live.packs[id], freedSize)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// IsFull reports whether err means that the file system of a repository has no space.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// discardDeadBlocks frees the blocks that are not live in the object name, which holds the pack id in either form.
func (repository *Repository) discardDeadBlocks(id packID, name string, live *blockSet) error {
	store, canDiscard := repository.store.(objectstore.SparseStore)
	if !canDiscard {
		return errors.ErrUnsupported
	}
	// A concurrent sweep can replace a sparse pack by one with other offsets, so they come from the header of the file that is changed.
	var stored blockSet
	return store.DiscardRanges(name, stored[:], func() (dead []objectstore.Range) {
		isSparse := name != id.getName()
		for index := range maxPackSize / blockSize {
			if live.hasBlock(index) || isSparse && !stored.hasBlock(index) {
				continue
			}
			offset := int64(index * blockSize)
			if isSparse {
				offset = int64(stored.locateByte(index * blockSize))
			}
			// The blocks of a sparse pack are unaligned, so only a joined range frees the page between two.
			if last := len(dead) - 1; last >= 0 && dead[last].Offset+dead[last].Size == offset {
				dead[last].Size += blockSize
			} else {
				dead = append(dead, objectstore.Range{Offset: offset, Size: blockSize})
			}
		}
		return dead
	})
}

// compactPack writes the sparse form of the pack that the object name holds, with the live blocks.
func (repository *Repository) compactPack(ctx context.Context, id packID, name string, live *blockSet, freedSize *atomic.Uint64) error {
	data, _, err := repository.store.Read(ctx, name)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil // A concurrent sweep came first.
	} else if err != nil {
		return err
	}
	isSparse := name != id.getName()
	var stored, kept blockSet
	copy(stored[:], data)
	compacted := make([]byte, len(kept), live.locateByte(maxPackSize))
	for index := range maxPackSize / blockSize {
		// A concurrent sweep with a later catalog has dropped the live blocks that are not stored.
		if !live.hasBlock(index) || isSparse && !stored.hasBlock(index) {
			continue
		}
		start := index * blockSize
		if isSparse {
			start = stored.locateByte(start)
		}
		kept.addBlock(index)
		compacted = append(compacted, data[min(start, len(data)):min(start+blockSize, len(data))]...)
	}
	copy(compacted, kept[:])
	if err = repository.store.Write(ctx, id.getName()+sparseSuffix, compacted); errors.Is(err, fs.ErrNotExist) {
		return nil // A concurrent sweep has deleted the temporary file, and compacts the pack itself.
	} else if err == nil && !isSparse {
		err = repository.store.Delete(ctx, name)
	}
	if err == nil {
		freedSize.Add(uint64(max(0, len(data)-len(compacted))))
	}
	return err
}

package writeback

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kivane/kivo/internal/chunkclient"
	"github.com/kivane/kivo/internal/volume"
	"github.com/kivane/kivo/internal/writebuffer"
)

// upload is a pack on its way to two regions.
type upload struct {
	pack     *writebuffer.Pack
	transfer *chunkclient.Upload
	cancel   context.CancelFunc
}

// startUploadLocked stores pack as a new chunk of owner.
func (file *File) startUploadLocked(owner *commit, pack *writebuffer.Pack) {
	ctx, cancel := context.WithCancel(owner.session.Context())
	transfer := file.table.config.Chunks.Upload(ctx, owner.session.Token(), file.id, pack.Data)
	pack.Chunk = transfer.Reference()
	started := &upload{pack: pack, transfer: transfer, cancel: cancel}
	owner.uploads, owner.packs = append(owner.uploads, started), append(owner.packs, pack)
	file.table.goroutines.Go(func() {
		defer cancel()
		<-transfer.Done()
		file.handleUploadEnd(owner, started, transfer.Err())
	})
}

func (file *File) handleUploadEnd(owner *commit, ended *upload, err error) {
	file.mu.Lock()
	defer file.mu.Unlock()
	index := slices.Index(owner.uploads, ended)
	if owner.isFinished || index < 0 {
		return
	}
	switch {
	case err == nil:
		owner.uploads = slices.Delete(owner.uploads, index, index+1)
		file.handleStoredLocked(owner, ended.pack)
	case errors.Is(err, chunkclient.ErrRefused) && owner.confirmation != confirmationUnneeded && !file.isRelocating:
		owner.uploads, owner.isRefused = slices.Delete(owner.uploads, index, index+1), true
	default:
		file.failLocked(slices.Index(file.commits, owner), cmp.Or(owner.session.Err(), err))
	}
	file.advanceLocked()
}

// handleStoredLocked decides whether pack stays in memory, which lets its commit go beside later chunks.
// Partial packs stay until their commit finishes. Full packs of a stream are freed, so that it needs the buffer for one round trip only.
func (file *File) handleStoredLocked(owner *commit, pack *writebuffer.Pack) {
	switch {
	case len(pack.Data) < volume.MaxChunkSize:
		file.table.config.Data.StoreChunk(pack.Chunk, pack.Data)
	case owner.sequence != 0:
	case !file.mayRetainLocked(owner):
		file.dropStoredPacksLocked(owner, pack)
	default:
		owner.retainedPacks = append(owner.retainedPacks, pack)
		if !owner.isSealed {
			file.addUnsealedSizeLocked(owner, volume.MaxChunkSize)
		}
	}
}

// mayRetainLocked reports whether owner may keep one more stored pack. Retained packs use at most a quarter of the buffer.
func (file *File) mayRetainLocked(owner *commit) bool {
	limit := file.table.config.BufferSize / 4
	return !owner.hasDroppedData && !owner.batch.HasAppends() && owner.reservedSize <= limit &&
		(owner.isSealed || file.table.unsealedSize.Load()+volume.MaxChunkSize <= limit)
}

// dropStoredPacksLocked frees stored, and the retained packs of owner, which are useless without it.
func (file *File) dropStoredPacksLocked(owner *commit, stored *writebuffer.Pack) {
	if !owner.isSealed {
		file.addUnsealedSizeLocked(owner, -int64(len(owner.retainedPacks))*volume.MaxChunkSize)
	}
	for _, pack := range append(owner.retainedPacks, stored) {
		pack.Data = nil
		owner.reservedSize -= volume.MaxChunkSize
		file.table.budget.Release(volume.MaxChunkSize)
	}
	owner.retainedPacks, owner.hasDroppedData = nil, true
}

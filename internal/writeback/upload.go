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

// handleStoredLocked frees a full pack of a stream. Other packs stay until their commit finishes, in case it is repeated.
func (file *File) handleStoredLocked(owner *commit, pack *writebuffer.Pack) {
	if len(pack.Data) < volume.MaxChunkSize {
		file.table.config.Data.StoreChunk(pack.Chunk, pack.Data)
	} else if owner.sequence == 0 {
		owner.reservedSize -= volume.MaxChunkSize
		file.table.budget.Release(volume.MaxChunkSize)
		pack.Data, owner.hasDroppedData = nil, true
	}
}

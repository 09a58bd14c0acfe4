package writeback

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kivane/kivo/internal/chunk/chunkclient"
	"github.com/kivane/kivo/internal/client/commitqueue"
	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/process/stack"
	"github.com/kivane/kivo/internal/volume"
)

// upload is a pack on its way to two regions.
type upload struct {
	commitqueue.Upload
	pack   *writebuffer.Pack
	cancel context.CancelFunc
}

// startUploadLocked stores pack as a new chunk of owner.
func (file *File) startUploadLocked(owner *commit, pack *writebuffer.Pack) {
	ctx, cancel := context.WithCancel(owner.session.Context())
	transfer := file.table.config.Chunks.Upload(ctx, owner.session.Token(), file.id, pack.Data, chunkclient.UploadOptions{ReturnsForSpace: owner.returnsForSpace})
	pack.Chunk = transfer.Reference()
	started := &upload{Upload: commitqueue.Upload{Size: len(pack.Data), IsDelayed: transfer.IsDelayed()}, pack: pack, cancel: cancel}
	owner.uploads, owner.packs = append(owner.uploads, started), append(owner.packs, pack)
	owner.StartUpload(started.Upload)
	file.table.goroutines.Go(func() {
		stack.Reserve()
		defer cancel()
		<-transfer.Done()
		file.handleUploadEnd(owner, started, transfer.Err())
	})
}

// canUploadAgain reports whether the commit has chunks, and the data of all.
func (owner *commit) canUploadAgain() bool {
	return len(owner.packs) > 0 && !slices.ContainsFunc(owner.packs, func(pack *writebuffer.Pack) bool { return pack.Data == nil })
}

// cancelUploads abandons the running uploads. Their outcomes are ignored.
func (owner *commit) cancelUploads() {
	for _, upload := range owner.uploads {
		upload.cancel()
	}
	owner.uploads = nil
}

func (file *File) handleUploadEnd(owner *commit, ended *upload, err error) {
	file.mu.Lock()
	defer file.mu.Unlock()
	index := slices.Index(owner.uploads, ended)
	if index < 0 {
		return
	}
	owner.uploads = slices.Delete(owner.uploads, index, index+1)
	file.trace.RecordUploadEnd()
	if isNoSpace(err) {
		owner.refusedPackCount++
	}
	switch {
	case err == nil:
		file.handleStoredLocked(owner, ended.pack)
	case !errors.Is(err, chunkclient.ErrUnavailable) || owner.session.Err() != nil:
		err = cmp.Or(owner.session.Err(), err)
	case owner.Sequence() != 0:
		owner.abandonedSequence = owner.Sequence()
	default:
		// No Write refers to the chunk yet, so another can replace it.
		owner.packs = slices.DeleteFunc(owner.packs, func(pack *writebuffer.Pack) bool { return pack == ended.pack })
		file.startUploadLocked(owner, ended.pack)
		err = nil
	}
	if owner.EndUpload(ended.Upload, err); owner.IsStoredBeforeAnswer() {
		file.watchAnswerLocked(owner)
	}
	file.advanceLocked()
}

// handleStoredLocked decides whether pack stays in memory, which lets its commit go concurrently with later chunks.
// Partial packs stay until their commit finishes. Full packs of a stream are freed, so that it needs the buffer for one round trip only.
func (file *File) handleStoredLocked(owner *commit, pack *writebuffer.Pack) {
	switch {
	case len(pack.Data) < volume.MaxChunkSize:
		file.table.config.Data.StoreChunk(pack.Chunk, pack.Data)
	case owner.Sequence() != 0:
	case !file.mayRetainLocked(owner):
		file.dropStoredPacksLocked(owner, pack)
	default:
		owner.retainedPacks = append(owner.retainedPacks, pack)
		if owner.State() == commitqueue.Unsealed {
			file.addUnsealedSizeLocked(owner, volume.MaxChunkSize)
		}
	}
}

// mayRetainLocked reports whether owner may keep one more stored pack. Retained packs use at most a quarter of the buffer.
func (file *File) mayRetainLocked(owner *commit) bool {
	limit := file.table.config.BufferSize / 4
	return !owner.IsSingleUse && !owner.batch.HasAppends() && owner.reservedSize <= limit &&
		(owner.State() != commitqueue.Unsealed || file.table.unsealedSize.Load()+volume.MaxChunkSize <= limit)
}

// dropStoredPacksLocked frees stored, and the retained packs of owner, which are useless without it.
func (file *File) dropStoredPacksLocked(owner *commit, stored *writebuffer.Pack) {
	if owner.State() == commitqueue.Unsealed {
		file.addUnsealedSizeLocked(owner, -int64(len(owner.retainedPacks))*volume.MaxChunkSize)
	}
	for _, pack := range append(owner.retainedPacks, stored) {
		pack.Data = nil
		owner.reservedSize -= volume.MaxChunkSize
		file.table.budget.release(volume.MaxChunkSize)
	}
	owner.retainedPacks, owner.IsSingleUse = nil, true
}

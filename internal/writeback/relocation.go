package writeback

import (
	"cmp"
	"context"
	"fmt"
	"syscall"

	"github.com/kivane/kivo/internal/commitqueue"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/router"
	"github.com/kivane/kivo/internal/volume"
	"github.com/kivane/kivo/internal/writebuffer"
)

// A shard cannot bind a create to a file of another shard, which another client has just renamed
// or linked to that name, or to the target of a symbolic link. It fails the create and the commits
// chained to it. The client then relocates these commits: it finds the file that open would have
// returned, copies their chunks and submits them to that file's shard.

// TargetResolver returns the regular file that open would have returned, had it run
// after entry took the name. It fails if there is none, or the creator may not write it.
type TargetResolver func(ctx context.Context, entry *metapb.DirectoryEntry) (volume.InodeID, error)

// findConflictingEntry returns the entry that made a non-exclusive create fail with EEXIST, or nil.
func findConflictingEntry(create *metapb.Create, result *metapb.NamespaceResult) *metapb.DirectoryEntry {
	if create == nil || create.GetIsExclusive() || syscall.Errno(result.GetErrno()) != syscall.EEXIST || len(result.GetEntries()) == 0 {
		return nil
	}
	return result.GetEntries()[0].GetEntry()
}

// wrapCreateError hides the errno of a buffered create. Only open may return it, and open has succeeded.
func wrapCreateError(create *metapb.Create, err error) error {
	if err == nil || create == nil || create.GetIsExclusive() {
		return err
	}
	return fmt.Errorf("the buffered create of %q in directory %d failed: %w", create.GetName(), create.GetDirectory(), err)
}

// startRelocationLocked begins the relocation of all commits. first holds the create.
func (file *File) startRelocationLocked(first *commit) {
	entry := file.conflictingEntry
	file.table.goroutines.Go(func() {
		err := file.relocate(first, entry)
		file.mu.Lock()
		defer file.mu.Unlock()
		file.queue.EndRelocation(first, cmp.Or(first.session.Err(), wrapCreateError(first.create, err)))
		file.advanceLocked()
	})
}

func (file *File) relocate(first *commit, entry *metapb.DirectoryEntry) error {
	target, err := file.resolveTarget(first.session.Context(), entry)
	if err != nil {
		return err
	}
	for _, pack := range file.bindRelocated(first, target) {
		if err := file.copyPack(first.session, pack, target); err != nil {
			return err
		}
	}
	return nil
}

// bindRelocated binds the file to target, and returns the packs to copy. Nothing else changes them afterwards.
func (file *File) bindRelocated(first *commit, target volume.InodeID) (packs []*writebuffer.Pack) {
	file.mu.Lock()
	defer file.mu.Unlock()
	if first.State() != commitqueue.Relocating {
		return nil
	}
	file.bindLocked(target)
	for _, relocated := range file.queue.Commits() {
		relocated.cancelUploads()
		packs = append(packs, relocated.packs...)
	}
	return packs
}

// copyPack stores pack as a chunk of target. A pack that is no longer in memory was stored, and is read back.
func (file *File) copyPack(session *router.Session, pack *writebuffer.Pack, target volume.InodeID) (err error) {
	chunks, ctx, data := file.table.config.Chunks, session.Context(), pack.Data
	if data == nil {
		if data, err = chunks.Read(ctx, pack.Chunk, 0, pack.Chunk.GetSize()); err != nil {
			return err
		}
	}
	transfer := chunks.Upload(ctx, session.Token(), target, data)
	pack.Chunk = transfer.Reference()
	return transfer.Wait(ctx)
}

package writeback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/client/commitqueue"
	"github.com/kivane/kivo/internal/client/metareader"
	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// If another client has taken the name of a create, the shard fails the create and the commits chained to it.
// The client then relocates these commits: it finds the file that open would have returned, takes that file's
// write lease, copies their chunks and submits them to that file's shard.

// maxCreateTripTime bounds the time from a create to its answer, without a fault.
const maxCreateTripTime = time.Second

var errNameTaken = errors.New("another client has saved a file under the name since")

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
func (owner *commit) wrapCreateError(err error) error {
	create := owner.create
	if err == nil || create == nil || !owner.IsBuffered {
		return err
	}
	return fmt.Errorf("the buffered create of %q in directory %d failed: %w", create.GetName(), create.GetDirectory(), err)
}

// startRelocationLocked begins the relocation of all commits. first holds the create.
func (file *File) startRelocationLocked(first *commit) {
	entry, isBuffered := file.conflictingEntry, first.IsBuffered
	file.table.goroutines.Go(func() {
		err := file.relocate(first, entry, isBuffered)
		file.mu.Lock()
		defer file.mu.Unlock()
		file.queue.EndRelocation(first, cmp.Or(first.session.Err(), first.wrapCreateError(err)))
		file.advanceLocked()
	})
}

func (file *File) relocate(first *commit, entry *metapb.DirectoryEntry, isBuffered bool) error {
	// Only two creates within one trip are concurrent. After any other call, the commits must not undo what was written since their own create.
	isConcurrent := entry.GetOrigin() == metapb.EntryOrigin_ENTRY_ORIGIN_CREATE && time.Since(first.startTime) < maxCreateTripTime
	target, err := file.resolveTarget(first.session.Context(), entry)
	if err != nil {
		return err
	}
	packs, mode, isBound := file.bindRelocated(first, target)
	if !isBound {
		return nil
	}
	// Pins of the new file do not cover target.
	file.table.config.Leases.Recall(file.id)
	for _, pack := range packs {
		if err := file.copyPack(first.session, pack, target); err != nil {
			return err
		}
	}
	lease, err := file.table.AcquireLease(first.session.Context(), target, mode)
	if err != nil {
		return err
	}
	defer lease.Release()
	if mode == writelease.ModeExclusive && isBuffered && !isConcurrent {
		if err := file.requireUnchanged(first, target); err != nil {
			return err
		}
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	for _, relocated := range file.queue.Commits() {
		relocated.setLease(lease)
	}
	return nil
}

// bindRelocated binds the file to target. It returns the packs to copy, which nothing else changes afterwards, and the lease that the commits need.
func (file *File) bindRelocated(first *commit, inode volume.InodeID) (packs []*writebuffer.Pack, mode metapb.WriteMode, isBound bool) {
	file.mu.Lock()
	defer file.mu.Unlock()
	if first.State() != commitqueue.Relocating {
		return nil, 0, false
	}
	target := file.table.acquireFile(inode)
	file.binding.Store(&binding{target: target, knownLoss: target.loss.Load()})
	file.table.config.OnDiverged(file.id)
	file.table.config.OnDiverged(inode)
	file.sealLocked()
	for _, relocated := range file.queue.Commits() {
		relocated.cancelUploads()
		packs = append(packs, relocated.packs...)
	}
	if !slices.ContainsFunc(file.queue.Commits(), func(relocated *commit) bool { return relocated.isOverwriting }) {
		return packs, writelease.ModeAppend, true
	}
	return packs, writelease.ModeExclusive, true
}

// requireUnchanged fails if target has content that may be later than the create of first, and makes apply refuse any other later change.
func (file *File) requireUnchanged(first *commit, target volume.InodeID) error {
	metadata := file.table.config.Metadata
	view, err := metadata.GetInode(first.session.Context(), metareader.Query{Inode: target, After: metadata.Cache().NextTick()})
	if err != nil {
		return err
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	// Log indexes have an order only within a shard.
	isEarlier := target.Shard() == file.id.Shard() && first.lease != nil &&
		volume.GetFirstWriteToken(view.Attributes.GetContentVersion()) <= first.lease.NewFence(true).GetToken()
	if view.Attributes.GetSize() > 0 && !isEarlier {
		return errNameTaken
	}
	// Only the tokens of one file have an order, so any recorded change of the target counts as later.
	file.relocationToken = 1
	return nil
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

package writeback

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/router"
	"github.com/kivane/kivo/internal/volume"
)

// A shard cannot bind a create to a file of another shard, which another client has just renamed
// or linked to that name, or to the target of a symbolic link. It fails the create and the commits
// chained to it. The client then relocates these commits: it finds the file that open would have
// returned, copies their chunks and submits them to that file's shard, one by one.

// TargetResolver returns the regular file that open would have returned, had it run
// after winner took the name. It fails if there is none, or the creator may not write it.
type TargetResolver func(ctx context.Context, winner *metapb.DirectoryEntry) (volume.InodeID, error)

// findWinner returns the entry that made a non-exclusive create fail with EEXIST, or nil.
func findWinner(create *metapb.Create, result *metapb.NamespaceResult) *metapb.DirectoryEntry {
	if create == nil || create.GetIsExclusive() || syscall.Errno(result.GetErrno()) != syscall.EEXIST || len(result.GetEntries()) == 0 {
		return nil
	}
	return result.GetEntries()[0].GetEntry()
}

// wrapCreateError hides the errno of a buffered create. Only open may return it, and open has succeeded.
func wrapCreateError(create *metapb.Create, err error) error {
	if create == nil || create.GetIsExclusive() {
		return err
	}
	return fmt.Errorf("the buffered create of %q in directory %d failed: %w", create.GetName(), create.GetDirectory(), err)
}

// startRelocationLocked takes over all commits of the file. Nothing else submits them or handles their replies afterwards.
func (file *File) startRelocationLocked(first *commit, winner *metapb.DirectoryEntry) {
	file.isRelocating = true
	file.table.goroutines.Go(func() {
		target, err := file.resolveTarget(first.session.Context(), winner)
		for _, relocated := range file.bindRelocated(first, target, err) {
			result, err := file.relocate(relocated, target)
			if !file.finishRelocation(relocated, result, err) {
				return
			}
		}
	})
}

// bindRelocated binds the file to target unless err is set, and returns the commits to relocate.
func (file *File) bindRelocated(first *commit, target volume.InodeID, err error) []*commit {
	file.mu.Lock()
	defer file.mu.Unlock()
	if err != nil && !first.isFinished {
		file.failLocked(0, wrapCreateError(first.create, err))
	}
	if first.isFinished {
		file.isRelocating = false
		file.advanceLocked()
		return nil
	}
	file.bindLocked(target)
	return slices.Clone(file.commits)
}

// finishRelocation reports whether the next commit may follow.
func (file *File) finishRelocation(relocated *commit, result *metapb.OperationResult, err error) bool {
	file.mu.Lock()
	defer file.mu.Unlock()
	if relocated.isFinished {
		return false
	}
	if err != nil {
		file.failLocked(0, cmp.Or(relocated.session.Err(), err))
		return false
	}
	file.committedIndex = result.GetIndex()
	file.finishFirstLocked()
	return true
}

func (file *File) relocate(relocated *commit, target volume.InodeID) (*metapb.OperationResult, error) {
	file.mu.Lock()
	write, uploads := relocated.batch.Encode(), slices.Clone(relocated.uploads)
	file.mu.Unlock()
	session, metadata := relocated.session, file.table.config.Metadata
	ctx := session.Context()

	for _, upload := range uploads {
		if err := upload.transfer.Wait(ctx); err != nil {
			return nil, err
		}
	}
	write.Inode = uint64(target)
	if err := file.copyChunks(session, write); err != nil {
		return nil, err
	}
	stamp := metadata.Cache().NewStamp()
	response, err := session.Execute(ctx, target.Shard(), newWriteOperation(write), func(reply router.Reply) {
		metadata.InstallResult(reply, stamp, volume.InodeKey(target))
	})
	return response.GetResult(), cmp.Or(err, response.GetResult().GetNamespace().GetError())
}

// copyChunks makes the extents of write refer to stored chunks of write.Inode.
func (file *File) copyChunks(session *router.Session, write *metapb.Write) error {
	chunks, ctx := file.table.config.Chunks, session.Context()
	copies := make(map[*metapb.ChunkReference]*metapb.ChunkReference)
	for _, extent := range slices.Concat(write.GetExtents(), write.GetAppends()) {
		original := extent.GetChunk()
		if original != nil && copies[original] == nil {
			data, err := chunks.Read(ctx, original, 0, original.GetSize())
			if err != nil {
				return err
			}
			transfer := chunks.Upload(ctx, session.Token(), volume.InodeID(write.GetInode()), data)
			if err := transfer.Wait(ctx); err != nil {
				return err
			}
			copies[original] = transfer.Reference()
		}
		extent.Chunk = copies[original]
	}
	return nil
}

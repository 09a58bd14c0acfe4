package writeback

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/metareader"
	"github.com/kivane/kivo/internal/namespace"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/router"
	"github.com/kivane/kivo/internal/volume"
)

// A shard cannot bind a create to a file of another shard, which another client has just renamed
// or linked to that name. It fails the create and the commits chained to it. The client then
// relocates these commits: it copies their chunks and submits them to the file's shard, one by one.

// findForeignFile returns the regular file that made a non-exclusive create fail, or 0.
func findForeignFile(create *metapb.Create, result *metapb.NamespaceResult) volume.InodeID {
	if create == nil || create.GetIsExclusive() || syscall.Errno(result.GetErrno()) != syscall.EEXIST {
		return 0
	}
	for _, observed := range result.GetEntries() {
		if observed.GetEntry().GetType() == syscall.S_IFREG {
			return volume.InodeID(observed.GetEntry().GetInode())
		}
	}
	return 0
}

// startRelocationLocked takes over all commits of the file. Nothing else submits them or handles their replies afterwards.
func (file *File) startRelocationLocked(target volume.InodeID) {
	file.isRelocating = true
	file.bindLocked(target)
	commits := slices.Clone(file.commits)
	file.table.goroutines.Go(func() {
		for _, relocated := range commits {
			result, err := file.relocate(relocated, target)
			if !file.finishRelocation(relocated, result, err) {
				return
			}
		}
	})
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
	create, write, uploads := relocated.create, relocated.batch.Encode(), slices.Clone(relocated.uploads)
	file.mu.Unlock()
	session, metadata := relocated.session, file.table.config.Metadata
	ctx := session.Context()

	if create != nil {
		view, err := metadata.GetInode(ctx, metareader.Query{Inode: target, After: metadata.Cache().NextTick()})
		if err != nil {
			return nil, err
		}
		if !namespace.MayBind(create, view.Attributes) {
			return nil, syscall.EACCES
		}
	}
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

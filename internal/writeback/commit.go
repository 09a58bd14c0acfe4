package writeback

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/chunkclient"
	"github.com/kivane/kivo/internal/metacache"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/router"
	"github.com/kivane/kivo/internal/volume"
	"github.com/kivane/kivo/internal/writebuffer"
)

// commit is one Write operation. File.mu guards its fields; err is immutable once done is closed.
// It passes through the states unsealed, sealed, submitted, answered and finished, or fails in any of them.
type commit struct {
	session *router.Session
	batch   writebuffer.Batch
	create  *metapb.Create
	timer   *time.Timer
	// reservedSize is the part of the budget that the commit holds, apart from its uploads.
	reservedSize int64
	// uploads are the packs that two regions have not acknowledged yet.
	uploads []*upload
	// isBuffered is set if a call has reported one of the changes as accepted, so a failure is a loss.
	isBuffered bool
	// isAtomic is set if a change must not be visible before it commits, because its call is still waiting.
	isAtomic bool

	isSealed bool
	// sequence is 0 until the commit is submitted.
	sequence uint64
	// result is nil until the commit is answered.
	result *metapb.OperationResult

	isFinished bool
	done       chan struct{}
	err        error
}

type upload struct {
	pack     *writebuffer.Pack
	transfer *chunkclient.Upload
	cancel   context.CancelFunc
}

// waitForEnd waits until awaited, which may be nil, has finished or failed. It fails only if ctx ends.
func (awaited *commit) waitForEnd(ctx context.Context) error {
	if awaited == nil {
		return nil
	}
	select {
	case <-awaited.done:
		return nil
	default:
	}
	select {
	case <-awaited.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// wait is waitForEnd, but also returns the failure of the commit.
func (awaited *commit) wait(ctx context.Context) error {
	if err := awaited.waitForEnd(ctx); err != nil || awaited == nil {
		return err
	}
	return awaited.err
}

// startUploadLocked stores pack as a chunk. The upload takes over the budget of the pack's data.
func (file *File) startUploadLocked(owner *commit, pack *writebuffer.Pack) {
	table, size := file.table, int64(len(pack.Data))
	file.chargeLocked(owner, -size)
	ctx, cancel := context.WithCancel(owner.session.Context())
	transfer := table.config.Chunks.Upload(ctx, owner.session.Token(), file.id, pack.Data)
	pack.Chunk = transfer.Reference()
	started := &upload{pack: pack, transfer: transfer, cancel: cancel}
	owner.uploads = append(owner.uploads, started)
	table.goroutines.Go(func() {
		defer cancel()
		<-transfer.Done()
		file.handleUploadEnd(owner, started, transfer.Err())
		table.budget.Release(size)
	})
}

func (file *File) handleUploadEnd(owner *commit, ended *upload, err error) {
	file.mu.Lock()
	defer file.mu.Unlock()
	if owner.isFinished {
		return
	}
	if err != nil {
		file.failLocked(slices.Index(file.commits, owner), cmp.Or(owner.session.Err(), err))
		return
	}
	owner.uploads = slices.DeleteFunc(owner.uploads, func(other *upload) bool { return other == ended })
	// A full pack is part of a stream, which would only evict data that is being read.
	if pack := ended.pack; len(pack.Data) < volume.MaxChunkSize {
		file.table.config.Data.StoreChunk(pack.Chunk, pack.Data)
	}
	ended.pack.Data = nil
	file.advanceLocked()
}

// advanceLocked finishes and submits every commit that is ready, in order.
func (file *File) advanceLocked() {
	if file.isRelocating {
		return
	}
	for len(file.commits) > 0 && file.commits[0].result != nil {
		file.committedIndex = file.commits[0].result.GetIndex()
		file.finishFirstLocked()
	}
	var predecessor uint64
	for index, next := range file.commits {
		if next.sequence == 0 {
			if !next.isSealed || len(next.uploads) > 0 {
				return
			}
			if err := file.submitLocked(next, predecessor); err != nil {
				file.failLocked(index, err)
				return
			}
		}
		if next.result == nil {
			predecessor = next.sequence
		}
	}
}

// getInode returns the number under which the cluster knows the file.
func (file *File) getInode() volume.InodeID {
	if target := file.binding.Load().getTarget(); target != nil {
		return target.id
	}
	return file.id
}

func (file *File) submitLocked(submitted *commit, predecessor uint64) (err error) {
	write := submitted.batch.Encode()
	write.Inode, write.Create = uint64(file.getInode()), submitted.create
	operation := newWriteOperation(write)
	operation.Predecessor = predecessor
	stamp := file.table.config.Metadata.Cache().NewStamp()
	file.table.metrics.commits.Inc()
	submitted.sequence, err = submitted.session.Submit(file.id.Shard(), operation, func(reply router.Reply) {
		file.handleReply(submitted, stamp, reply)
	})
	return err
}

func newWriteOperation(write *metapb.Write) *metapb.Operation {
	return metapb.NewOperation(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: write}})
}

func (file *File) handleReply(answered *commit, stamp metacache.Stamp, reply router.Reply) {
	file.mu.Lock()
	defer file.mu.Unlock()
	result := reply.Response.GetResult()
	inode := volume.InodeID(result.GetNamespace().GetInode())
	keys := []volume.Key{volume.InodeKey(inode)}
	if create := answered.create; create != nil {
		keys = append(keys, getNameKey(create), volume.InodeKey(volume.InodeID(create.GetDirectory())))
	}
	file.table.config.Metadata.InstallResult(reply, stamp, keys...)
	if answered.isFinished || file.isRelocating {
		return
	}
	if target := findForeignFile(answered.create, result.GetNamespace()); target != 0 {
		file.startRelocationLocked(target)
		return
	}
	if err := cmp.Or(reply.Err, result.GetNamespace().GetError()); err != nil {
		file.failLocked(slices.Index(file.commits, answered), err)
		return
	}
	answered.result = result
	if answered.create != nil && inode != file.id {
		file.bindLocked(inode)
	}
	file.advanceLocked()
}

// bindLocked redirects the file to inode, which its create has met.
func (file *File) bindLocked(inode volume.InodeID) {
	target := file.table.acquireFile(inode)
	file.binding.Store(&binding{target: target, knownLoss: target.loss.Load()})
	file.table.config.OnDiverged(file.id)
	file.table.config.OnDiverged(inode)
	file.sealLocked()
}

// failLocked discards the commits from index on, since each builds on the one before.
func (file *File) failLocked(index int, err error) {
	failed := slices.Clone(file.commits[index:])
	file.commits = slices.Delete(file.commits, index, len(file.commits))
	if slices.ContainsFunc(failed, func(failed *commit) bool { return failed.isBuffered }) {
		file.loss.Store(&loss{err})
		file.table.metrics.losses.Inc()
		file.table.config.Logger.Error("buffered changes of a file were lost; its fsync and close fail", "inode", file.id, "error", err)
		file.table.config.OnDiverged(file.id)
	}
	for _, failed := range failed {
		file.finishLocked(failed, err)
	}
}

func (file *File) finishFirstLocked() {
	first := file.commits[0]
	file.commits = slices.Delete(file.commits, 0, 1)
	file.finishLocked(first, nil)
}

// finishLocked releases what finished holds. The caller has removed it from the queue.
func (file *File) finishLocked(finished *commit, err error) {
	if !finished.isSealed {
		finished.timer.Stop()
		file.table.unsealedSize.Add(-finished.reservedSize)
	}
	for _, upload := range finished.uploads {
		upload.cancel()
	}
	if finished.create != nil {
		file.initial = nil
		file.table.removePendingName(getNameKey(finished.create), file)
	}
	file.table.budget.Release(finished.reservedSize)
	file.table.releaseFile(file)
	finished.isFinished, finished.err = true, err
	close(finished.done)
}

func getNameKey(create *metapb.Create) volume.Key {
	return volume.NameKey(volume.InodeID(create.GetDirectory()), string(create.GetName()))
}

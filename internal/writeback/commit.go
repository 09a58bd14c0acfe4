package writeback

import (
	"context"
	"slices"
	"syscall"
	"time"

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
	// reservedSize is the part of the budget that the commit holds, and unsealedSize its share of Table.unsealedSize.
	reservedSize, unsealedSize int64
	// uploads are the packs that two regions have not acknowledged yet.
	uploads []*upload
	// packs are all that were uploaded. hasDroppedData is set if one is no longer in memory.
	packs          []*writebuffer.Pack
	hasDroppedData bool
	// retainedPacks are the full packs that were stored before the submission and are still in memory.
	retainedPacks []*writebuffer.Pack
	// isBuffered is set if a call has reported one of the changes as accepted, so a failure is a loss.
	isBuffered bool
	// isAtomic is set if a change must not be visible before it commits, because its call is still waiting.
	isAtomic bool

	isSealed bool
	// isAwaited is set if a caller waits for the commit, which may then be submitted before its chunks are stored.
	isAwaited bool
	// isRepeated is set after a rollback. The chunks are then stored first.
	isRepeated   bool
	confirmation confirmationState
	submitTime   time.Time
	// followsUnconfirmed is set if the commit was chained to one that could be rolled back, and isRejected if it failed for that reason.
	followsUnconfirmed, isRejected bool
	// isRefused is set if a chunk store has refused an unconfirmed chunk, because recovery asked for it.
	isRefused bool
	// sequence is 0 until the commit is submitted.
	sequence uint64
	// result is nil until the commit is answered.
	result *metapb.OperationResult
	// failure is the errno of result, until the earlier commits have finished. Responses arrive in any
	// order, and this one may only repeat the errno of a create that will be relocated.
	failure error

	isFinished bool
	done       chan struct{}
	err        error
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

// advanceLocked finishes and submits every commit that is ready, in order.
func (file *File) advanceLocked() {
	if file.isRelocating {
		return
	}
	for len(file.commits) > 0 && file.isDurableLocked(file.commits[0]) {
		file.committedIndex = file.commits[0].result.GetIndex()
		file.finishFirstLocked()
	}
	if len(file.commits) > 0 && file.commits[0].failure != nil {
		file.failLocked(0, file.commits[0].failure)
	}
	if file.isRolledBack && !file.restartCommitsLocked() {
		return
	}
	var earlier pipeline
	for index, next := range file.commits {
		if next.failure != nil {
			return
		}
		if next.sequence == 0 {
			if !earlier.admits(next) {
				return
			}
			next.followsUnconfirmed = earlier.unconfirmedCount > 0
			if err := file.submitLocked(next, earlier.predecessor); err != nil {
				file.failLocked(index, err)
				return
			}
		}
		earlier.add(next)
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
	for _, upload := range submitted.uploads {
		if submitted.batch.GetReferencedSize(upload.pack) > 0 {
			write.UnconfirmedChunks = append(write.UnconfirmedChunks, upload.pack.Chunk)
			submitted.confirmation = confirmationDue
		}
	}
	operation := newWriteOperation(write)
	operation.Predecessor = predecessor
	stamp := file.table.config.Metadata.Cache().NewStamp()
	submitted.submitTime = stamp.Time
	file.table.metrics.commits.Inc()
	submitted.sequence, err = submitted.session.Submit(file.id.Shard(), operation, func(reply router.Reply) {
		addWrittenExtents(write, reply.Response)
		file.handleReply(submitted, stamp, reply)
	})
	return err
}

// addWrittenExtents completes the fact of a file whose whole content is that of write, so that reading it needs no request.
func addWrittenExtents(write *metapb.Write, response *metapb.Response) {
	result := response.GetResult()
	isNew := write.GetCreate() != nil && result.GetNamespace().GetInode() == write.GetInode()
	isReplaced := write.TruncateSize != nil && write.GetTruncateSize() == 0
	if !isNew && !isReplaced || len(write.GetAppends()) > 0 || result.GetNamespace().GetErrno() != 0 {
		return
	}
	for _, fact := range response.GetInodes() {
		if attributes := fact.GetAttributes(); attributes.GetInode() == result.GetNamespace().GetInode() && attributes.GetContentVersion() == result.GetIndex() {
			fact.ExtentsEnd = volume.MaxFileSize
			for _, extent := range write.GetExtents() {
				// Inline data would otherwise keep its whole pack in memory.
				fact.Extents = append(fact.Extents, extent.CloneVT())
			}
		}
	}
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
	if winner := findWinner(answered.create, result.GetNamespace()); winner != nil {
		file.startRelocationLocked(answered, winner)
		return
	}
	if reply.Err != nil {
		file.failLocked(slices.Index(file.commits, answered), reply.Err)
		return
	}
	if answered.followsUnconfirmed && syscall.Errno(result.GetNamespace().GetErrno()) == syscall.EIO {
		answered.isRejected, answered.confirmation = true, confirmationDue
	} else if err := result.GetNamespace().GetError(); err != nil {
		answered.failure = wrapCreateError(answered.create, err)
	}
	answered.result = result
	if answered.create != nil && answered.failure == nil && inode != file.id {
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
		file.addUnsealedSizeLocked(finished, -finished.unsealedSize)
	}
	for _, upload := range finished.uploads {
		upload.cancel()
	}
	file.endCreateLocked(finished)
	file.table.budget.Release(finished.reservedSize)
	file.table.releaseFile(file)
	finished.isFinished, finished.err = true, err
	close(finished.done)
}

// endCreateLocked makes lookups and reads use the committed state, if owner holds the file's create.
func (file *File) endCreateLocked(owner *commit) {
	if owner.create != nil {
		file.table.removePendingName(getNameKey(owner.create), file)
		file.initial, owner.create = nil, nil
	}
}

func getNameKey(create *metapb.Create) volume.Key {
	return volume.NameKey(volume.InodeID(create.GetDirectory()), string(create.GetName()))
}

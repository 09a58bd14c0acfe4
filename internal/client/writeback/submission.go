package writeback

import (
	"cmp"
	"errors"
	"syscall"

	"github.com/kivane/kivo/internal/client/metacache"
	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

var errLeaseExpired = errors.New("the write lease expired before the changes were committed, and another client has changed the file since")

// getInode returns the number under which the cluster knows the file.
func (file *File) getInode() volume.InodeID {
	if target := file.binding.Load().getTarget(); target != nil {
		return target.id
	}
	return file.id
}

// submitLocked sends the Write of submitted. First submissions, repetitions and relocations all pass through it.
func (file *File) submitLocked(submitted *commit, predecessor uint64) (sequence uint64, err error) {
	write := submitted.batch.Encode()
	write.Inode, submitted.ExtentCount = uint64(file.getInode()), len(write.Extents)+len(write.Appends)
	if submitted.create != nil && file.binding.Load() == nil {
		write.Create, write.Attributes = submitted.create, addInitialTimes(write.Attributes, file.initial)
	}
	if submitted.lease != nil {
		write.Fence = submitted.lease.NewFence(submitted.IsBuffered || submitted.hasRedundantValues)
		write.Fence.Token = cmp.Or(file.relocationToken, write.Fence.Token)
		// Appends survive another client's appends even if their exclusive lease expires.
		write.Fence.IsAppend = write.Fence.IsAppend || submitted.isAppendOnly()
	}
	for _, upload := range submitted.uploads {
		write.UnconfirmedChunks = append(write.UnconfirmedChunks, upload.pack.Chunk)
	}
	operation := newWriteOperation(write)
	operation.Predecessor = predecessor
	stamp := file.table.config.Metadata.Cache().NewStamp()
	file.table.metrics.commits.Inc()
	return submitted.session.Submit(file.getInode().Shard(), operation, func(reply router.Reply) {
		addWrittenExtents(write, reply.Response)
		file.handleReply(submitted, operation, stamp, reply)
	})
}

// addInitialTimes returns change with the times that the client has shown for a new file.
func addInitialTimes(change *metapb.AttributeChange, initial *metapb.Attributes) *metapb.AttributeChange {
	change = change.CloneVT()
	change.AccessTime = cmp.Or(change.AccessTime, initial.GetAccessTime())
	change.ModifyTime = cmp.Or(change.ModifyTime, initial.GetModifyTime())
	change.ChangeTime = cmp.Or(change.ChangeTime, initial.GetChangeTime())
	return change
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
		if attributes := fact.GetAttributes(); attributes.GetInode() == result.GetNamespace().GetInode() && attributes.GetVersion() == result.GetIndex() {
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

// getReplyError returns the failure of an operation's request or of its result.
func getReplyError(reply router.Reply) error {
	return cmp.Or(reply.Err, reply.Response.GetResult().GetNamespace().GetError())
}

func (file *File) handleReply(answered *commit, operation *metapb.Operation, stamp metacache.Stamp, reply router.Reply) {
	file.mu.Lock()
	defer file.mu.Unlock()
	create, result := operation.GetNamespace().GetWrite().GetCreate(), reply.Response.GetResult()
	inode := volume.InodeID(result.GetNamespace().GetInode())
	keys := []volume.Key{volume.InodeKey(inode)}
	if create != nil {
		keys = append(keys, getNameKey(create), volume.InodeKey(volume.InodeID(create.GetDirectory())))
	}
	file.table.config.Metadata.InstallResult(reply, stamp, keys...)
	if !answered.IsAwaitingAnswer(operation.GetSequence()) {
		return
	}
	switch err, conflict := getReplyError(reply), findConflictingEntry(create, result.GetNamespace()); {
	case reply.Err != nil && answered.session.Err() != nil:
		file.queue.Abort(reply.Err)
	case conflict != nil:
		file.conflictingEntry = conflict
		file.queue.AnswerConflict()
	case errors.Is(err, syscall.ECANCELED):
		file.queue.Answer(answered, errLeaseExpired)
	case err != nil:
		file.queue.Answer(answered, answered.wrapCreateError(err))
	default:
		answered.appliedIndex, answered.appendOffset = result.GetIndex(), result.GetNamespace().GetAppendOffset()
		file.queue.Answer(answered, nil)
	}
	file.advanceLocked()
}

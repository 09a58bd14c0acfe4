package writeback

import (
	"cmp"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/namespace"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/router"
	"github.com/kivane/kivo/internal/volume"
)

// An awaited commit is submitted while its chunks are still uploading, so that both take the same
// round trip. The shard holds the inode unconfirmed until ConfirmUpload. If that takes too long,
// recovery may roll back the content of this commit and of all later ones. The client then repeats
// them from memory, so a slow or failing chunk store costs time and fails no call.

const (
	// maxUnconfirmedSize bounds the uploads of a file that are behind a submitted commit, in bytes. Its readers wait for them.
	maxUnconfirmedSize = 4 * volume.MaxChunkSize
	// maxUnconfirmedCount bounds the commits that follow an unconfirmed one, below the shard's limit.
	maxUnconfirmedCount = namespace.MaxPendingWriteCount / 2
	// rollbackFreeTime is how long after its submission no recovery can have rolled back a commit.
	rollbackFreeTime = 900 * time.Millisecond
)

type confirmationState uint8

const (
	confirmationUnneeded confirmationState = iota
	// confirmationDue follows a submission with unconfirmed chunks.
	confirmationDue
	// confirmationAwaited lasts while a request is unanswered that tells whether the commit was rolled back.
	confirmationAwaited
)

// pipeline sums up the submitted commits of a file that precede the next one.
type pipeline struct {
	// predecessor is the sequence of the last unanswered commit, or 0.
	predecessor uint64
	// unconfirmedCount counts the commits from the first unconfirmed one on.
	unconfirmedCount int
	uploadingSize    int
}

func (earlier *pipeline) add(submitted *commit) {
	if submitted.result == nil {
		earlier.predecessor = submitted.sequence
	}
	if earlier.unconfirmedCount > 0 || submitted.confirmation != confirmationUnneeded {
		earlier.unconfirmedCount++
	}
	earlier.uploadingSize += submitted.getUploadingSize()
}

// admits reports whether next may be submitted now.
func (earlier *pipeline) admits(next *commit) bool {
	if !next.isSealed {
		return false
	}
	if earlier.unconfirmedCount == 0 && len(next.uploads) == 0 {
		return true
	}
	// The commit could be rolled back, so repeating it must be possible and idempotent.
	if next.hasDroppedData || next.batch.HasAppends() || next.isRepeated {
		return false
	}
	// Recovery would roll the commit back while its chunks wait, and the repetition would add to the overload.
	if slices.ContainsFunc(next.uploads, func(upload *upload) bool { return upload.transfer.IsDelayed() }) {
		return false
	}
	// Only a chained Write passes an unconfirmed one.
	if earlier.unconfirmedCount > 0 && (earlier.predecessor == 0 || earlier.unconfirmedCount >= maxUnconfirmedCount) {
		return false
	}
	return len(next.uploads) == 0 || next.isAwaited && earlier.uploadingSize+next.getUploadingSize() <= maxUnconfirmedSize
}

func (owner *commit) getUploadingSize() (size int) {
	for _, upload := range owner.uploads {
		size += len(upload.pack.Data)
	}
	return size
}

// isDurableLocked reports whether the first commit can finish. It sends the confirmation if that is due.
func (file *File) isDurableLocked(first *commit) bool {
	if first.result == nil || first.failure != nil || len(first.uploads) > 0 || first.confirmation == confirmationAwaited {
		return false
	}
	if first.confirmation == confirmationUnneeded {
		return true
	}
	if file.isRolledBack = file.isRolledBack || first.isRejected; file.isRolledBack {
		return false
	}
	if first.isRefused {
		file.awaitRecoveryLocked(first)
		return false
	}
	isCertain := time.Since(first.submitTime) < rollbackFreeTime
	if err := file.submitConfirmationLocked(first, isCertain); err != nil && !isCertain {
		file.failLocked(0, err)
	}
	// Recovery finds the chunks if the confirmation is lost.
	return isCertain
}

// awaitRecoveryLocked waits until recovery has decided refused, which it confirms if any store has
// the chunk. An empty Write without a predecessor applies only after that decision. A ConfirmUpload
// that follows it changes nothing, and reports whether the commit must be repeated.
func (file *File) awaitRecoveryLocked(refused *commit) {
	inode, metadata := file.getInode(), file.table.config.Metadata
	stamp := metadata.Cache().NewStamp()
	refused.confirmation, refused.isRefused, refused.submitTime = confirmationAwaited, false, time.Time{}
	_, err := refused.session.Submit(inode.Shard(), newWriteOperation(&metapb.Write{Inode: uint64(inode)}), func(reply router.Reply) {
		metadata.InstallResult(reply, stamp)
		file.handleConfirmation(refused, reply, confirmationDue)
	})
	if err != nil {
		file.failLocked(0, err)
	}
}

func (file *File) submitConfirmationLocked(confirmed *commit, isCertain bool) error {
	table, inode := file.table, file.getInode()
	operation := metapb.NewOperation(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_ConfirmUpload{
		ConfirmUpload: &metapb.ConfirmUpload{Inode: uint64(inode), Sequence: confirmed.sequence},
	}})
	// The request inherits the commit's share of the budget, which bounds the number of requests.
	reservedSize := min(confirmed.reservedSize, table.commitOverhead)
	stamp := table.config.Metadata.Cache().NewStamp()
	_, err := confirmed.session.Submit(inode.Shard(), operation, func(reply router.Reply) {
		table.config.Metadata.InstallResult(reply, stamp)
		table.budget.Release(reservedSize)
		if !isCertain {
			file.handleConfirmation(confirmed, reply, confirmationUnneeded)
		}
	})
	if err == nil {
		confirmed.reservedSize -= reservedSize
		confirmed.confirmation = confirmationAwaited
	}
	return err
}

// handleConfirmation moves confirmed to nextState if reply is a success.
func (file *File) handleConfirmation(confirmed *commit, reply router.Reply, nextState confirmationState) {
	err := cmp.Or(reply.Err, reply.Response.GetResult().GetNamespace().GetError())
	file.mu.Lock()
	defer file.mu.Unlock()
	switch {
	case confirmed.isFinished:
		return
	case err == nil:
		confirmed.confirmation = nextState
	case reply.Err == nil && errors.Is(err, syscall.EIO):
		confirmed.confirmation, file.isRolledBack = confirmationDue, true
	default:
		file.failLocked(0, err)
	}
	file.advanceLocked()
}

// restartCommitsLocked returns the submitted commits to the sealed state, with new
// chunks. It reports false, and does nothing, until all their requests are answered.
func (file *File) restartCommitsLocked() bool {
	if slices.ContainsFunc(file.commits, func(other *commit) bool {
		return other.sequence != 0 && other.result == nil || other.confirmation == confirmationAwaited
	}) {
		return false
	}
	file.isRolledBack = false
	for _, repeated := range file.commits {
		if repeated.sequence == 0 {
			break
		}
		file.table.metrics.repeats.Inc()
		// A rollback keeps the name.
		file.committedIndex = repeated.result.GetIndex()
		file.endCreateLocked(repeated)
		for _, upload := range repeated.uploads {
			upload.cancel()
		}
		packs := repeated.packs
		repeated.uploads, repeated.packs, repeated.retainedPacks, repeated.result = nil, nil, nil, nil
		repeated.sequence, repeated.confirmation, repeated.isRepeated = 0, confirmationUnneeded, true
		repeated.isRefused, repeated.isRejected, repeated.failure = false, false, nil
		for _, pack := range packs {
			file.startUploadLocked(repeated, pack)
		}
	}
	return true
}

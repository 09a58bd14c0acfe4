package commitqueue

import (
	"slices"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

// State is the position of a commit in the protocol.
type State uint8

// The usual path is Unsealed, Sealed, Submitted, Applied, Durable, Finished.
const (
	// Unsealed accepts changes.
	Unsealed State = iota
	// Sealed waits for its submission.
	Sealed
	// Submitted waits for the answer to its Write.
	Submitted
	// Applied waits for its uploads and for the earlier commits.
	Applied
	// Recovering has a failed upload, and waits until recovery has confirmed it or rolled it back.
	Recovering
	// Recovered must ask for the decision of recovery.
	Recovered
	// Confirming waits for the answer to its ConfirmUpload, which tells whether it was rolled back.
	Confirming
	// Durable can no longer be rolled back.
	Durable
	// RolledBack was undone by recovery, together with all later commits.
	RolledBack
	// Rejected had no effect. Its error may only repeat that of an earlier commit.
	Rejected
	// RecallingPins was rejected by a fence, and waits for the recall that may remove it.
	RecallingPins
	// Retrying was rolled back or rejected, and is about to become Sealed again.
	Retrying
	// Failed will finish with its error.
	Failed
	// Finished has left the queue.
	Finished
)

// Upload describes a chunk on its way to two regions.
type Upload struct {
	Size int
	// IsDelayed is set if the commit must follow the upload. See chunkclient.Upload.IsDelayed.
	IsDelayed bool
}

// Commit is the protocol state of one Write operation. The caller embeds it in the type that holds the changes.
type Commit struct {
	// IsBuffered is set if a call has reported one of the changes as accepted, so that a failure is a loss.
	IsBuffered bool
	// IsSingleUse is set if the commit must never be rolled back, because its data is
	// no longer in memory or applying it twice differs from applying it once.
	IsSingleUse bool
	// ExtentCount is the number of extents of the Write. The caller sets it when it submits the commit.
	ExtentCount int

	state State
	// err is the cause of Rejected or Failed.
	err error
	// uploads have not ended yet.
	uploads []Upload
	// isAwaited is set if a caller waits for the commit, which may then be submitted before its chunks are stored.
	isAwaited bool
	// isRepeated is set after the first submission was void. The chunks are then stored first.
	isRepeated bool
	attempt    attempt
}

// attempt describes the current submission of a commit.
type attempt struct {
	sequence uint64
	time     time.Time
	// hasUnconfirmedChunks is set if uploads were running at the submission.
	hasUnconfirmedChunks bool
	// isStoredBeforeRecovery is set if they all succeeded within volume.RollbackFreeTime, so that recovery can only confirm them.
	isStoredBeforeRecovery bool
	// isRevocable is set if the chunks of the commit, or of an earlier one, could cause a rollback at the submission.
	isRevocable                               bool
	hasFailedUpload, hasSweptChunks, isFenced bool
	// isAnswerLate lets the confirmation precede the answer, and isConfirmed is set once it has.
	isAnswerLate, isConfirmed bool
}

// Item is a pointer to a type that embeds Commit.
type Item interface{ getCommit() *Commit }

func (commit *Commit) getCommit() *Commit { return commit }

// State returns the current state.
func (commit *Commit) State() State { return commit.state }

// Sequence returns the sequence of the current submission, or 0 if there is none.
func (commit *Commit) Sequence() uint64 { return commit.attempt.sequence }

// Seal ends the changes of the commit, if it is Unsealed.
func (commit *Commit) Seal() {
	if commit.state == Unsealed {
		commit.state = Sealed
	}
}

// StartUpload reports a new chunk. The commit must not be submitted.
func (commit *Commit) StartUpload(upload Upload) { commit.uploads = append(commit.uploads, upload) }

// EndUpload reports the outcome of an upload that has started since the last Repeat.
//
// A failure does not decide a submitted commit: one store may have the chunk, and recovery then confirms it.
func (commit *Commit) EndUpload(upload Upload, err error) {
	index := slices.Index(commit.uploads, upload)
	commit.uploads = slices.Delete(commit.uploads, index, index+1)
	switch {
	case err == nil:
	case commit.state == Unsealed || commit.state == Sealed:
		commit.fail(err)
	default:
		commit.attempt.hasFailedUpload = true
	}
}

// EndSubmit reports the outcome of a Submit action: the operation's sequence, or why it was not sent.
func (commit *Commit) EndSubmit(sequence uint64, err error) {
	commit.attempt.sequence = sequence
	if err != nil {
		commit.fail(err)
	}
}

// IsAwaitingAnswer reports whether the answer to the Write with this sequence still matters.
func (commit *Commit) IsAwaitingAnswer(sequence uint64) bool {
	return commit.state == Submitted && commit.attempt.sequence == sequence
}

// IsStoredBeforeAnswer reports whether the chunks that the Write left unconfirmed are stored, and the Write is unanswered.
func (commit *Commit) IsStoredBeforeAnswer() bool {
	return commit.state == Submitted && commit.attempt.hasUnconfirmedChunks && len(commit.uploads) == 0 && !commit.attempt.hasFailedUpload
}

// observeStoredChunks sets isStoredBeforeRecovery. now must not precede the end of any upload.
func (commit *Commit) observeStoredChunks(now time.Time) {
	current := &commit.attempt
	if current.hasUnconfirmedChunks && len(commit.uploads) == 0 && !current.hasFailedUpload && now.Sub(current.time) < volume.RollbackFreeTime {
		current.isStoredBeforeRecovery = true
	}
}

// MarkAnswerLate lets the confirmation of the current submission precede its answer. That affects only speed.
func (commit *Commit) MarkAnswerLate() { commit.attempt.isAnswerLate = true }

// MarkChunksSwept precedes an Answer that refuses the commit's chunks. The commit is then repeated, so all its data must be in memory.
func (commit *Commit) MarkChunksSwept() { commit.attempt.hasSweptChunks = true }

// MarkFenced precedes an Answer that another client's pin may have caused. The commit is then repeated after a RecallPins action.
func (commit *Commit) MarkFenced() { commit.attempt.isFenced = true }

// EndPinRecall reports the end of a RecallPins action.
func (commit *Commit) EndPinRecall() { commit.endRequest(RecallingPins, RolledBack, nil) }

// EndRecovery reports the outcome of an AwaitRecovery action.
func (commit *Commit) EndRecovery(err error) { commit.endRequest(Recovering, Recovered, err) }

// EndConfirmation reports the outcome of a Confirm action. It ignores one that the commit does not wait for.
func (commit *Commit) EndConfirmation(isRolledBack bool, err error) {
	if isRolledBack {
		commit.endRequest(Confirming, RolledBack, nil)
	} else {
		commit.endRequest(Confirming, Durable, err)
	}
}

func (commit *Commit) endRequest(expected, next State, err error) {
	switch {
	case commit.state != expected:
	case err != nil:
		commit.fail(err)
	default:
		commit.state = next
	}
}

func (commit *Commit) fail(err error) { commit.state, commit.err = Failed, err }

func (commit *Commit) getUploadingSize() (size int) {
	for _, upload := range commit.uploads {
		size += upload.Size
	}
	return size
}

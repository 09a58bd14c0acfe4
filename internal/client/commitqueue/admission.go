package commitqueue

import (
	"slices"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxUnconfirmedSize bounds the uploads of a file that are behind a submitted commit, in bytes. Its readers wait for them.
	maxUnconfirmedSize = 4 * volume.MaxChunkSize
	// maxRevocableCount bounds the commits from an unconfirmed one on, below the shard's limit.
	maxRevocableCount = volume.MaxPendingWriteCount / 2
	// maxUnansweredExtentCount covers what a shard applies in a round trip. A shard takes a client's
	// operations in order, so a longer backlog of one file would delay the client's other files.
	maxUnansweredExtentCount = 4000
)

// pipeline sums up the submitted commits that precede the next one.
type pipeline struct {
	// predecessor is the sequence of the last commit if that is unanswered, and otherwise 0.
	predecessor           uint64
	hasUnanswered         bool
	unansweredExtentCount int
	// revocableCount counts the commits from the first unconfirmed one on.
	revocableCount int
	uploadingSize  int
	// mayRollBack is set if recovery may miss the chunks of one of the commits.
	mayRollBack bool
}

func (earlier *pipeline) add(submitted *Commit) {
	earlier.predecessor = 0
	if submitted.state == Submitted {
		earlier.predecessor, earlier.hasUnanswered = submitted.attempt.sequence, true
		earlier.unansweredExtentCount += submitted.ExtentCount
	}
	if earlier.revocableCount > 0 || submitted.attempt.hasUnconfirmedChunks {
		earlier.revocableCount++
	}
	earlier.mayRollBack = earlier.mayRollBack || submitted.attempt.hasUnconfirmedChunks && !submitted.attempt.isStoredBeforeRecovery
	earlier.uploadingSize += submitted.getUploadingSize()
}

// admits reports whether the sealed commit next may be submitted now.
func (earlier *pipeline) admits(next *Commit) bool {
	// A Write can be chained only to an unanswered one, and passes an unconfirmed Write only through an unbroken chain.
	if earlier.predecessor == 0 && (earlier.hasUnanswered || earlier.revocableCount > 0) {
		return false
	}
	if earlier.unansweredExtentCount >= maxUnansweredExtentCount || earlier.revocableCount >= maxRevocableCount {
		return false
	}
	// This must not wait for an answer. After a region's failure, that arrives only when the write lease has passed on.
	if !earlier.mayRollBack && len(next.uploads) == 0 {
		return true
	}
	if next.IsSingleUse || next.isRepeated {
		return false
	}
	// Recovery would roll the commit back while its chunks wait, which adds to an overload, or might be unable to decide it.
	if slices.ContainsFunc(next.uploads, func(upload Upload) bool { return upload.IsDelayed }) {
		return false
	}
	return len(next.uploads) == 0 || next.isAwaited && earlier.uploadingSize+next.getUploadingSize() <= maxUnconfirmedSize
}

// submitNext returns the Repeat or Submit that is due, if there is one.
func (queue *Queue[T]) submitNext(now time.Time) Action[T] {
	if action := queue.repeatNext(); action.Kind != None {
		return action
	}
	var earlier pipeline
	for _, item := range queue.items {
		switch next := item.getCommit(); {
		case next.state == Submitted, next.state == Applied:
			earlier.add(next)
		case next.state == Sealed && earlier.admits(next):
			hasUploads := len(next.uploads) > 0
			next.state = Submitted
			next.attempt = attempt{time: now, hasUnconfirmedChunks: hasUploads, isRevocable: hasUploads || earlier.mayRollBack}
			return Action[T]{Kind: Submit, Commit: item, Predecessor: earlier.predecessor}
		default:
			return Action[T]{}
		}
	}
	return Action[T]{}
}

// repeatNext returns Retrying commits to Sealed. A rollback makes chunks garbage, so a revocable commit
// needs new ones, as after a sweep. Any other was rejected with all its chunks stored, and keeps them.
func (queue *Queue[T]) repeatNext() Action[T] {
	for _, item := range queue.items {
		commit := item.getCommit()
		if commit.state != Retrying {
			continue
		}
		needsNewChunks := commit.attempt.isRevocable || commit.attempt.hasSweptChunks
		commit.state, commit.err, commit.uploads, commit.isRepeated, commit.attempt = Sealed, nil, nil, true, attempt{}
		if needsNewChunks {
			return Action[T]{Kind: Repeat, Commit: item}
		}
	}
	return Action[T]{}
}

// Package savetrace divides the duration of a new file's first save into phases, and exports them by total duration.
// So the metrics show the phases of the slowest saves, which a histogram of each phase cannot.
package savetrace

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// maxSmallFileSize is the largest size whose transfer time does not count toward the floor of a save.
const maxSmallFileSize = 256 << 10

type phase int

// The phases do not overlap, and their sum is the duration of the save.
const (
	phaseLookup phase = iota
	phaseCreate
	phaseWrite
	phaseSubmit
	phaseTransit
	phaseQueue
	phaseCommit
	phaseRelease
	phaseUpload
	phaseFinish
	phaseCount
)

var phaseNames = [phaseCount]string{"lookup", "create", "write", "submit", "transit", "queue", "commit", "release", "upload", "finish"}

type kind int

const (
	kindPrivate kind = iota
	kindShared
	kindSynchronous
	kindLarge
	kindCount
)

var kindNames = [kindCount]string{"private", "shared", "synchronous", "large"}

// Trace records the events of one save. It is not safe for concurrent use. Its Record methods accept a nil receiver.
type Trace struct {
	lookupDuration time.Duration
	// submitTime, answerTime and uploadEndTime are those of the last such event.
	createTime, openTime, syncTime, submitTime, answerTime, uploadEndTime time.Time
	// These are from the last answer.
	queueDuration, commitDuration, releaseDuration time.Duration
	isShared, isSynchronous                        bool
	writtenSize                                    int
}

// Start begins the trace of a save whose create began at createTime. isSynchronous means that its flags make open wait for the commit.
func Start(createTime time.Time, isSynchronous bool) *Trace {
	return &Trace{createTime: createTime, isSynchronous: isSynchronous}
}

// RecordLookups records the time that the path of the file took to resolve before the create.
func (trace *Trace) RecordLookups(duration time.Duration) {
	if trace != nil {
		trace.lookupDuration = duration
	}
}

// RecordOpen records the return of the create.
func (trace *Trace) RecordOpen() {
	if trace != nil {
		trace.openTime = time.Now()
	}
}

// RecordWrite records a change that adds size bytes.
func (trace *Trace) RecordWrite(size int) {
	if trace != nil {
		trace.writtenSize += size
	}
}

// RecordSync records the start of the close or fsync.
func (trace *Trace) RecordSync() {
	if trace != nil {
		trace.syncTime = time.Now()
	}
}

// RecordSubmission records that a Write was handed to the router.
func (trace *Trace) RecordSubmission() {
	if trace != nil {
		trace.submitTime = time.Now()
	}
}

// RecordAnswer records the response to a Write, which may be nil.
func (trace *Trace) RecordAnswer(response *metapb.Response) {
	if trace != nil {
		trace.answerTime, trace.isShared = time.Now(), trace.isShared || response.GetIsNameShared()
		trace.queueDuration = time.Duration(response.GetQueueMicroseconds()) * time.Microsecond
		trace.commitDuration = time.Duration(response.GetCommitMicroseconds()) * time.Microsecond
		trace.releaseDuration = time.Duration(response.GetReleaseMicroseconds()) * time.Microsecond
	}
}

// RecordUploadEnd records the end of a chunk's upload.
func (trace *Trace) RecordUploadEnd() {
	if trace != nil {
		trace.uploadEndTime = time.Now()
	}
}

func (trace *Trace) getKind() kind {
	switch {
	case trace.writtenSize > maxSmallFileSize:
		return kindLarge
	case trace.isSynchronous:
		return kindSynchronous
	case trace.isShared:
		return kindShared
	default:
		return kindPrivate
	}
}

// splitPhases attributes each moment until endTime to the first event that had not happened by then.
func (trace *Trace) splitPhases(endTime time.Time) (durations [phaseCount]time.Duration) {
	position := trace.createTime
	advanceTo := func(eventTime time.Time) time.Duration {
		if !eventTime.After(position) {
			return 0
		}
		elapsed := eventTime.Sub(position)
		position = eventTime
		return elapsed
	}
	durations[phaseLookup] = trace.lookupDuration
	durations[phaseCreate] = advanceTo(trace.openTime)
	durations[phaseWrite] = advanceTo(trace.syncTime)
	durations[phaseSubmit] = advanceTo(trace.submitTime)
	// Of a Write that was submitted before the sync, only the last phases have delayed it.
	remaining := advanceTo(trace.answerTime)
	takeFromRemaining := func(duration time.Duration) time.Duration {
		taken := min(max(duration, 0), remaining)
		remaining -= taken
		return taken
	}
	durations[phaseRelease] = takeFromRemaining(trace.releaseDuration)
	durations[phaseCommit] = takeFromRemaining(trace.commitDuration)
	durations[phaseQueue] = takeFromRemaining(trace.queueDuration)
	durations[phaseTransit] = remaining
	durations[phaseUpload] = advanceTo(trace.uploadEndTime)
	durations[phaseFinish] = advanceTo(endTime)
	return durations
}

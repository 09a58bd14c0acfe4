package shard

import (
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// Requests past these limits of one callQueue are shed.
	maxQueuedCount, maxQueuedSize = 32 << 10, 32 << 20
	// timeSliceDuration is the time for which one callQueue is served before apply gets the mutex.
	timeSliceDuration = time.Millisecond
)

// inbox receives from callers that must not wait for the replica's mutex.
type inbox struct {
	mu               sync.Mutex
	appended         []raftgroup.Entry
	progress         [volume.RegionCount]*metapb.Progress
	acknowledgements []acknowledgement
	// scans holds listings. They can cost a thousand times as much as other calls, so they queue apart.
	calls, scans callQueue
	signal       chan struct{}
}

type acknowledgement struct {
	attachment *Attachment
	ids        []uint64
}

type callQueue struct {
	calls []*call
	size  int
}

func (box *inbox) update(change func()) {
	box.mu.Lock()
	change()
	box.mu.Unlock()
	box.wake()
}

func (box *inbox) wake() {
	wait.Notify(box.signal)
}

func (box *inbox) addAcknowledgement(received acknowledgement) {
	box.update(func() { box.acknowledgements = append(box.acknowledgements, received) })
}

func (box *inbox) addCall(current *call) (isAdded bool) {
	queue := &box.calls
	if current.GetReadDirectory() != nil {
		queue = &box.scans
	}
	box.update(func() {
		if isAdded = len(queue.calls) < maxQueuedCount && queue.size < maxQueuedSize; isAdded {
			queue.calls, queue.size = append(queue.calls, current), queue.size+current.heldSize
		}
	})
	return isAdded
}

// takeCall returns the oldest call of queue, or nil. The caller holds the replica's mutex, so no later call can start first.
func (box *inbox) takeCall(queue *callQueue) *call {
	box.mu.Lock()
	defer box.mu.Unlock()
	if len(queue.calls) == 0 {
		return nil
	}
	oldest := queue.calls[0]
	queue.calls[0], queue.calls, queue.size = nil, queue.calls[1:], queue.size-oldest.heldSize
	return oldest
}

func (box *inbox) hasCalls() bool {
	box.mu.Lock()
	defer box.mu.Unlock()
	return len(box.calls.calls)+len(box.scans.calls) > 0
}

// OnAppend implements raftgroup.AppendObserver.
func (replica *Replica) OnAppend(entries []raftgroup.Entry) {
	replica.inbox.update(func() { replica.inbox.appended = append(replica.inbox.appended, entries...) })
}

// ReceiveProgress accepts the progress of another region's replica, without blocking.
func (replica *Replica) ReceiveProgress(progress *metapb.Progress) {
	if progress.Region >= volume.RegionCount {
		return
	}
	replica.inbox.update(func() {
		if isNewer(progress, replica.inbox.progress[progress.Region]) {
			replica.inbox.progress[progress.Region] = progress
		}
	})
}

// processInbox first handles what other regions and held answers wait for, and then gives each queue of calls one turn.
func (replica *Replica) processInbox() {
	box := &replica.inbox
	box.mu.Lock()
	entries, reports, acknowledgements := box.appended, box.progress, box.acknowledgements
	box.appended, box.progress, box.acknowledgements = nil, [volume.RegionCount]*metapb.Progress{}, nil
	box.mu.Unlock()
	appended := replica.decodeAppended(entries)

	replica.mu.Lock()
	defer replica.mu.Unlock()
	now := time.Now()
	for _, entry := range appended {
		replica.addReadBarriers(entry, now)
	}
	for _, progress := range reports {
		if progress != nil {
			replica.mergeProgress(progress, now)
		}
	}
	for _, received := range acknowledgements {
		received.attachment.finishRecalls(received.ids)
		replica.progress.isChanged = true
	}
	if replica.state != nil {
		replica.advanceWriteLeases(now)
		replica.sendDueProgress(now)
		replica.finishReleased()
	}
	replica.serveTimeSlice(&box.calls)
	replica.serveTimeSlice(&box.scans)
	replica.continueRevalidations()
}

func (replica *Replica) serveTimeSlice(queue *callQueue) {
	start := time.Now()
	for now := start; now.Sub(start) < timeSliceDuration; now = time.Now() {
		current := replica.inbox.takeCall(queue)
		if current == nil {
			return
		}
		replica.startCall(current, now)
	}
	replica.inbox.wake()
}

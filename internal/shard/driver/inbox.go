package driver

import (
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// Requests past these limits of one callQueue are shed.
	maxQueuedCount, maxQueuedSize = 32 << 10, 32 << 20
	// timeSliceDuration is the time for which one callQueue is served before apply gets the mutex.
	timeSliceDuration = time.Millisecond
	// revalidationTimeSliceDuration is short because no call of a client waits for a revalidation.
	revalidationTimeSliceDuration = timeSliceDuration / 2
)

// inbox receives from callers that must not wait for the driver's mutex.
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

// call is a request that has not reached the replica.
type call struct {
	attachment  *Attachment
	request     *metapb.Request
	arrivalTime time.Time
	size        int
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
	if current.request.GetReadDirectory() != nil {
		queue = &box.scans
	}
	box.update(func() {
		if isAdded = len(queue.calls) < maxQueuedCount && queue.size < maxQueuedSize; isAdded {
			queue.calls, queue.size = append(queue.calls, current), queue.size+current.size
		}
	})
	return isAdded
}

// takeCall returns the oldest call of queue, or nil. The caller holds the driver's mutex, so no later call can start first.
func (box *inbox) takeCall(queue *callQueue) *call {
	box.mu.Lock()
	defer box.mu.Unlock()
	if len(queue.calls) == 0 {
		return nil
	}
	oldest := queue.calls[0]
	queue.calls[0], queue.calls, queue.size = nil, queue.calls[1:], queue.size-oldest.size
	return oldest
}

func (box *inbox) hasCalls() bool {
	box.mu.Lock()
	defer box.mu.Unlock()
	return len(box.calls.calls)+len(box.scans.calls) > 0
}

// OnAppend implements raftgroup.AppendObserver.
func (driver *Driver) OnAppend(entries []raftgroup.Entry) {
	driver.inbox.update(func() { driver.inbox.appended = append(driver.inbox.appended, entries...) })
}

// ReceiveProgress accepts the progress of another region's replica, without blocking.
func (driver *Driver) ReceiveProgress(progress *metapb.Progress) {
	if progress.Region >= volume.RegionCount {
		return
	}
	driver.inbox.update(func() {
		if shard.IsNewerProgress(progress, driver.inbox.progress[progress.Region]) {
			driver.inbox.progress[progress.Region] = progress
		}
	})
}

// processInbox first handles what other regions and held answers wait for, and then gives each queue of calls one time slice.
func (driver *Driver) processInbox() {
	box, replica := &driver.inbox, driver.replica
	box.mu.Lock()
	entries, reports, acknowledgements := box.appended, box.progress, box.acknowledgements
	box.appended, box.progress, box.acknowledgements = nil, [volume.RegionCount]*metapb.Progress{}, nil
	box.mu.Unlock()
	appended := shard.DecodeAppended(driver.id, entries)

	driver.mu.Lock()
	defer driver.mu.Unlock()
	now := time.Now()
	replica.Append(appended, now)
	for _, progress := range reports {
		if progress != nil {
			replica.ReceiveProgress(progress, now)
		}
	}
	for _, received := range acknowledgements {
		replica.Acknowledge(received.attachment.attached, received.ids, now)
	}
	replica.Advance(now)
	driver.runTimeSliceLocked(timeSliceDuration, func(now time.Time) bool { return driver.serveNextLocked(&box.calls, now) })
	driver.runTimeSliceLocked(timeSliceDuration, func(now time.Time) bool { return driver.serveNextLocked(&box.scans, now) })
	driver.runTimeSliceLocked(revalidationTimeSliceDuration, replica.ContinueRevalidation)
}

// runTimeSliceLocked repeats runEvent until it reports that there was none. After duration it leaves the rest to the next pass.
func (driver *Driver) runTimeSliceLocked(duration time.Duration, runEvent func(now time.Time) bool) {
	start := time.Now()
	for now := start; now.Sub(start) < duration; now = time.Now() {
		if !runEvent(now) {
			return
		}
		driver.replica.Advance(now)
	}
	driver.inbox.wake()
}

func (driver *Driver) serveNextLocked(queue *callQueue, now time.Time) bool {
	next := driver.inbox.takeCall(queue)
	if next != nil {
		driver.replica.Serve(next.attachment.attached, next.request, next.arrivalTime, now)
	}
	return next != nil
}

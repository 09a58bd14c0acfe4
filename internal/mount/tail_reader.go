package mount

import (
	"time"

	"github.com/kivane/kivo/client"
)

// A read at the end of a file waits for the commit of this mount's appends. Those that return meanwhile must be visible to the next
// read, so a reader never gets 0 while appends follow each other within a round trip. After several such reads, appends therefore
// wait until the reader has reached the end. The number doubles each time, so that a permanent follower seldom delays them.

const (
	// firstTailWaitCount and maxTailWaitCount bound the reads of one descriptor that wait for a commit before appends are paused.
	firstTailWaitCount = 4
	maxTailWaitCount   = 64
	// nextReadTimeout ends a pause if the reader sends no further request.
	nextReadTimeout = 50 * time.Millisecond
	// maxAppendPauseTime ends a pause in any case.
	maxAppendPauseTime = time.Second
)

// tailReader is the state of one descriptor. The cache's mutex guards it.
type tailReader struct {
	// waitCount counts the reads that waited for a commit while another append began, since the last end of the file or pause.
	waitCount uint64
	// extraWaitCount is added to firstTailWaitCount.
	extraWaitCount uint64
}

// appendState is that of one file. The cache's mutex guards it.
type appendState struct {
	// count is that of the direct appends that have begun.
	count uint64
	// pause is nil unless appends wait for a reader.
	pause *appendPause
}

// appendPause delays the appends to one file. The cache's mutex guards it.
type appendPause struct {
	reader   *openFile
	deadline time.Time
	timer    *time.Timer
	ended    chan struct{}
}

// beginTailRead precedes each READ of file. Its result must be called with the number of bytes read.
func (cache *pageCache) beginTailRead(file *openFile, handle *client.Handle) (finish func(size int)) {
	previousWaitCount := handle.GetAppendWaitCount()
	if previousWaitCount == 0 {
		return func(int) {}
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	appends, reader := &file.node.appends, &file.tailReader
	previousAppendCount := appends.count
	if limit := firstTailWaitCount + reader.extraWaitCount; appends.pause == nil && reader.waitCount >= limit {
		reader.waitCount, reader.extraWaitCount = 0, min(2*limit, maxTailWaitCount)-firstTailWaitCount
		cache.pauseAppendsLocked(file)
	}
	appends.limitPauseLocked(file, maxAppendPauseTime)
	return func(size int) {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		if size == 0 {
			reader.waitCount = 0
			appends.limitPauseLocked(file, 0)
			return
		}
		if handle.GetAppendWaitCount() != previousWaitCount && appends.count != previousAppendCount {
			reader.waitCount++
		}
		appends.limitPauseLocked(file, nextReadTimeout)
	}
}

func (cache *pageCache) pauseAppendsLocked(reader *openFile) {
	appends := &reader.node.appends
	pause := &appendPause{reader: reader, deadline: time.Now().Add(maxAppendPauseTime), ended: make(chan struct{})}
	appends.pause = pause
	pause.timer = time.AfterFunc(maxAppendPauseTime, func() {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		if appends.pause == pause {
			appends.pause = nil
			close(pause.ended)
		}
	})
}

// limitPauseLocked makes the pause for reader, if there is one, end after timeout or at its deadline.
func (appends *appendState) limitPauseLocked(reader *openFile, timeout time.Duration) {
	if pause := appends.pause; pause != nil && pause.reader == reader {
		pause.timer.Reset(min(timeout, time.Until(pause.deadline)))
	}
}

// waitForTailReader precedes a direct append through file.
func (cache *pageCache) waitForTailReader(file *openFile) {
	cache.mu.Lock()
	file.node.appends.count++
	pause := file.node.appends.pause
	cache.mu.Unlock()
	if pause != nil {
		<-pause.ended
	}
}

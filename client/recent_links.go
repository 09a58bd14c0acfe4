package client

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/process/suspend"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxUnlinkedAge bounds how long after a lookup found it an unlinked inode can still be opened. Collection
	// rounds ignore inodes unlinked less than a session term ago, so every round that matters sees the handle.
	maxUnlinkedAge = 2 * time.Second
	// stallTime is the duration of a call beyond which too little of maxUnlinkedAge may remain.
	stallTime = maxUnlinkedAge / 4
	// recentLinkCount bounds each generation of recentLinks.
	recentLinkCount = 1 << 15
)

// recentLinks remembers the files that lookups have found, so that the open that follows a lookup
// succeeds if the file is replaced in between. It is apart from the cache, which drops a replaced inode.
type recentLinks struct {
	mu sync.Mutex
	// current replaces previous when it is full. Both hold times at which the inode had a link.
	current, previous map[volume.InodeID]time.Time
	pins              map[volume.InodeID]linkPin
}

// linkPin keeps an inode recent while a call between its lookup and its open waits, as in a failover.
type linkPin struct {
	callCount int
	expiry    time.Time
}

func (pinned linkPin) isActive() bool {
	return pinned.callCount > 0 || time.Now().Before(pinned.expiry)
}

func (links *recentLinks) add(inode volume.InodeID, linkedTime time.Time) {
	links.mu.Lock()
	defer links.mu.Unlock()
	if links.current == nil || len(links.current) == recentLinkCount {
		links.current, links.previous = make(map[volume.InodeID]time.Time), links.current
		links.prunePinsLocked()
	}
	if linkedTime.After(links.current[inode]) {
		links.current[inode] = linkedTime
	}
}

func (links *recentLinks) contains(inode volume.InodeID) bool {
	links.mu.Lock()
	defer links.mu.Unlock()
	return links.containsLocked(inode)
}

func (links *recentLinks) containsLocked(inode volume.InodeID) bool {
	return min(suspend.Since(links.current[inode]), suspend.Since(links.previous[inode])) <= maxUnlinkedAge || links.pins[inode].isActive()
}

// beginCall pins inode if it is recent, and reports whether it did. endCall must then follow.
func (links *recentLinks) beginCall(inode volume.InodeID) bool {
	links.mu.Lock()
	defer links.mu.Unlock()
	if !links.containsLocked(inode) {
		return false
	}
	if links.pins == nil {
		links.pins = make(map[volume.InodeID]linkPin)
	}
	pinned := links.pins[inode]
	pinned.callCount++
	links.pins[inode] = pinned
	return true
}

// endCall keeps the pin for maxUnlinkedAge if the call has stalled since startTime.
func (links *recentLinks) endCall(inode volume.InodeID, startTime time.Time) {
	links.mu.Lock()
	defer links.mu.Unlock()
	pinned := links.pins[inode]
	pinned.callCount--
	if time.Since(startTime) > stallTime {
		pinned.expiry = time.Now().Add(maxUnlinkedAge)
	}
	if links.pins[inode] = pinned; !pinned.isActive() {
		delete(links.pins, inode)
	}
}

// listPinned returns the inodes that a collection round must treat as open.
func (links *recentLinks) listPinned() []volume.InodeID {
	links.mu.Lock()
	defer links.mu.Unlock()
	links.prunePinsLocked()
	return slices.Collect(maps.Keys(links.pins))
}

func (links *recentLinks) prunePinsLocked() {
	maps.DeleteFunc(links.pins, func(_ volume.InodeID, pinned linkPin) bool { return !pinned.isActive() })
}

// listOpenInodes reads the pins first, because an open registers its handle while the pin lasts.
func (inodes *InodeClient) listOpenInodes() []volume.InodeID {
	pinned := inodes.recentLinks.listPinned()
	return append(pinned, inodes.writes.ListInodes()...)
}

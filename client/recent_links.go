package client

import (
	"sync"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxUnlinkedAge bounds how long after a lookup found it an unlinked inode can still be opened. Collection
	// rounds ignore inodes unlinked less than a session term ago, so every round that matters sees the handle.
	maxUnlinkedAge = 2 * time.Second
	// recentLinkCount bounds each generation of recentLinks.
	recentLinkCount = 1 << 15
)

// recentLinks remembers the files that lookups have found, so that the open that follows a lookup
// succeeds if the file is replaced in between. It is apart from the cache, which drops a replaced inode.
type recentLinks struct {
	mu sync.Mutex
	// current replaces previous when it is full. Both hold times at which the inode had a link.
	current, previous map[volume.InodeID]time.Time
}

func (links *recentLinks) add(inode volume.InodeID, linkedTime time.Time) {
	links.mu.Lock()
	defer links.mu.Unlock()
	if links.current == nil || len(links.current) == recentLinkCount {
		links.current, links.previous = make(map[volume.InodeID]time.Time), links.current
	}
	if linkedTime.After(links.current[inode]) {
		links.current[inode] = linkedTime
	}
}

func (links *recentLinks) contains(inode volume.InodeID) bool {
	links.mu.Lock()
	defer links.mu.Unlock()
	return min(time.Since(links.current[inode]), time.Since(links.previous[inode])) <= maxUnlinkedAge
}

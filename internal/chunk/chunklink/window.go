package chunklink

import (
	"time"

	"github.com/kivane/kivo/internal/chunk"
)

const (
	// targetQueueTime is how long a chunk may wait in the network. It is well below the 350 ms after which nodes declare a link down.
	targetQueueTime = 60 * time.Millisecond
	// backgroundQueueTime replaces it for a link that yields to the others.
	backgroundQueueTime = targetQueueTime / 3
	// A chunk is also allowed the time that sending it at minByteRate, in bytes per second, takes.
	minByteRate = 64 << 20
	// maxWindowSize is in bytes.
	maxWindowSize = 256 << 20
)

// In bytes, by size class. The smallest bulk window keeps a second chunk behind the first.
var (
	minWindowSizes     = [chunk.SizeClassCount]int{1 << 20, 256 << 10, 8 << 20}
	initialWindowSizes = [chunk.SizeClassCount]int{4 << 20, 8 << 20, 32 << 20}
)

// window limits the unanswered bytes to what the path delivers within its round trip plus
// targetQueueTime. TCP alone fills every buffer on the path, and heartbeats then wait behind the
// data. With the window, an overload queues at the sender, where it delays nothing else.
type window struct {
	class     chunk.SizeClass
	queueTime time.Duration
	size      int
	// minTransitTime is the shortest so far, or 0. A transit time excludes the receiver's disk and peers.
	minTransitTime time.Duration
}

func newWindow(class chunk.SizeClass, isBackground bool) window {
	window := window{class: class, queueTime: targetQueueTime, size: initialWindowSizes[class]}
	if isBackground {
		window.queueTime = backgroundQueueTime
	}
	return window
}

// recordTransit adjusts the window so that one round of answers scales it by the ratio of the target to
// transitTime, within 0.5 and 2. demandSize is the bytes in flight or waiting, this chunk included.
// A window that is not in use shrinks to the demand at the first delay, and grows only to its initial size.
func (window *window) recordTransit(chunkSize int, transitTime time.Duration, demandSize int) {
	transitTime = max(transitTime, time.Microsecond)
	if window.minTransitTime == 0 || transitTime < window.minTransitTime {
		window.minTransitTime = transitTime
	}
	target := window.minTransitTime + window.queueTime + time.Duration(chunkSize)*time.Second/minByteRate
	change := int((min(max(float64(target)/float64(transitTime), 0.5), 2) - 1) * float64(chunkSize))
	switch {
	case change < 0:
		window.size = max(min(window.size, demandSize)+change, minWindowSizes[window.class])
	case window.size < max(demandSize, initialWindowSizes[window.class]):
		window.size = min(window.size+change, maxWindowSize)
	}
}

package supervisor

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxProbedPageCount is where cachestat, which visits every page, would cost about as much as a write-back by the supervisor.
	maxProbedPageCount = 2048
	// maxProbeCount bounds the daemon's descriptors.
	maxProbeCount = 1024
	// noProbe stands for a file whose pages cachestat refuses to count, or that has too many.
	noProbe = -1
)

// canProbePages reports whether cachestat skips its check of the write permission. That check can send a GETATTR,
// for which a dying daemon would wait forever.
var canProbePages = sync.OnceValue(func() bool { return hasCapability(unix.CAP_FOWNER) })

// pageProbes holds the daemon's copies of the private descriptors of write-backs, by node ID. They tell whether a file needs one.
//
// The daemon can hold these descriptors of its own mount: if canProbePages, cachestat takes no lock and sends no request,
// and neither does their close, because the supervisor's opens get FOPEN_NOFLUSH.
// They keep the connection open after an umount, so all are closed after writeBackIdleTimeout without a use.
type pageProbes struct {
	mu          sync.Mutex
	descriptors map[uint64]int
	idleTimer   *time.Timer
}

// HasCleanPages reports whether a file is known to have no page that is dirty or under write-back.
// It reads the tags by which a write-back finds its pages, and reports false unless WriteBackPages has recently been called for the file.
func (link *Link) HasCleanPages(nodeID uint64) bool { return link.probes.hasCleanPages(nodeID) }

func (probes *pageProbes) hasCleanPages(nodeID uint64) bool {
	probes.mu.Lock()
	defer probes.mu.Unlock()
	descriptor, isPresent := probes.descriptors[nodeID]
	if !isPresent {
		return false
	}
	probes.idleTimer.Reset(writeBackIdleTimeout)
	if descriptor == noProbe {
		return false
	}
	var counts unix.Cachestat_t
	if err := unix.Cachestat(uint(descriptor), &unix.CachestatRange{}, &counts, 0); err != nil || counts.Cache+counts.Evicted > maxProbedPageCount {
		probes.closeLocked(nodeID)
		probes.descriptors[nodeID] = noProbe
		return false
	}
	return counts.Dirty+counts.Writeback == 0
}

func (probes *pageProbes) needsDescriptor(nodeID uint64) bool {
	probes.mu.Lock()
	defer probes.mu.Unlock()
	_, isPresent := probes.descriptors[nodeID]
	return !isPresent && len(probes.descriptors) < maxProbeCount
}

// addDescriptor takes over descriptor.
func (probes *pageProbes) addDescriptor(nodeID uint64, descriptor int) {
	probes.mu.Lock()
	defer probes.mu.Unlock()
	if probes.descriptors == nil {
		probes.descriptors, probes.idleTimer = make(map[uint64]int), time.AfterFunc(writeBackIdleTimeout, probes.closeAll)
	}
	probes.closeLocked(nodeID)
	probes.descriptors[nodeID] = descriptor
	probes.idleTimer.Reset(writeBackIdleTimeout)
}

func (probes *pageProbes) closeDescriptor(nodeID uint64) {
	probes.mu.Lock()
	defer probes.mu.Unlock()
	probes.closeLocked(nodeID)
}

func (probes *pageProbes) closeAll() {
	probes.mu.Lock()
	defer probes.mu.Unlock()
	for nodeID := range probes.descriptors {
		probes.closeLocked(nodeID)
	}
}

func (probes *pageProbes) closeLocked(nodeID uint64) {
	if descriptor, isPresent := probes.descriptors[nodeID]; isPresent && descriptor != noProbe {
		_ = unix.Close(descriptor) // The descriptor has written nothing.
	}
	delete(probes.descriptors, nodeID)
}

package chunkstore

import (
	"fmt"
	"math"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/storage/disk"
)

// Purpose is why a record is written. Later purposes may use more of the reserve.
type Purpose uint8

const (
	// PurposeUpload may fill 90% of the capacity.
	PurposeUpload Purpose = iota
	// PurposeRepair may fill 95%, so that an acknowledged chunk gets its third copy.
	PurposeRepair
	// PurposeRecovery may fill 97.5%, and as much of the file system as metadata. The file of an undecided upload waits for this copy.
	PurposeRecovery
	purposeCompaction
)

const (
	// The reserve is in steps of this fraction of the capacity.
	reserveStepDivisor = 20
	// Compaction tolerates dead bytes up to this fraction of the live bytes.
	toleratedDeadDivisor = 20
)

// ErrAwaitingCompaction is returned for a write that fits once compaction has caught up.
var ErrAwaitingCompaction = fmt.Errorf("%w: the space is free only after compaction", chunk.ErrUnavailable)

// spaceAccount is in bytes.
type spaceAccount struct {
	capacity      int64
	segmentBytes  int64
	liveBytes     int64
	indexBytes    int64
	reservedBytes int64 // Of writes in progress.
	// diskLimit is what segmentBytes would be if the store filled its file system.
	diskLimit       int64
	diskReserveStep int64
}

// getFreeBytes returns what purpose may still write, which may be negative.
// The last step of the file system's reserve is left to the node's metadata.
func (space *spaceAccount) getFreeBytes(purpose Purpose) int64 {
	halfStepCount := [...]int64{PurposeUpload: 4, PurposeRepair: 2, PurposeRecovery: 1, purposeCompaction: 0}[purpose]
	capacityLimit := space.capacity - halfStepCount*(space.capacity/reserveStepDivisor/2) - space.indexBytes
	diskLimit := space.diskLimit - (halfStepCount+2)*space.diskReserveStep/2
	return min(capacityLimit, diskLimit) - space.segmentBytes - space.reservedBytes
}

// getReclaimableBytes returns what compaction will give back without further deletions.
func (space *spaceAccount) getReclaimableBytes() int64 {
	return max(space.segmentBytes-space.liveBytes-space.liveBytes/toleratedDeadDivisor, 0)
}

// isShort reports whether less than a tenth of the space for uploads is free.
func (space *spaceAccount) isShort() bool {
	return space.getFreeBytes(PurposeUpload) < space.segmentBytes/9
}

func (store *Store) reserveSpace(size int64, purpose Purpose) error {
	store.mu.Lock()
	defer store.mu.Unlock()
	space := &store.mu.space
	freeBytes := space.getFreeBytes(purpose)
	switch {
	case size <= freeBytes:
		space.reservedBytes += size
		return nil
	case size <= freeBytes+space.getReclaimableBytes():
		wait.Notify(store.compactionSignal)
		return fmt.Errorf("%w: %d bytes requested", ErrAwaitingCompaction, size)
	default:
		return fmt.Errorf("%w: %d bytes requested, %d free", chunk.ErrNoSpace, size, max(freeBytes, 0))
	}
}

func (store *Store) releaseSpace(size int64) {
	store.mu.Lock()
	defer store.mu.Unlock()
	store.mu.space.reservedBytes -= size
}

// measureSpace refreshes the sizes that change outside the store's control.
func (store *Store) measureSpace() {
	indexBytes := int64(store.index.Metrics().DiskSpaceUsage())
	diskSpace := disk.MeasureSpace(store.config.FS, store.config.Directory)
	store.mu.Lock()
	defer store.mu.Unlock()
	space := &store.mu.space
	space.capacity = store.config.Capacity
	if space.capacity == 0 {
		space.capacity = math.MaxInt64
	}
	space.indexBytes = indexBytes
	space.diskLimit = space.segmentBytes + diskSpace.AvailableBytes
	space.diskReserveStep = diskSpace.GetReserveStep()
}

// Usage describes a store's size.
type Usage struct {
	// DiskBytes is the size of the segments and the index.
	DiskBytes int64
	// LiveBytes is the size of the records that the index refers to.
	LiveBytes int64
	// FreeBytes is what uploads may still write, once compaction has caught up. It includes writes in progress.
	FreeBytes int64
	// DeficitBytes is what must be deleted before FreeBytes rises above 0.
	DeficitBytes int64
	// CompactedBytes counts what compaction has copied since Open.
	CompactedBytes int64
}

// GetUsage returns the store's size.
func (store *Store) GetUsage() Usage {
	store.mu.Lock()
	defer store.mu.Unlock()
	space := &store.mu.space
	freeBytes := space.getFreeBytes(PurposeUpload) + space.reservedBytes + space.getReclaimableBytes()
	return Usage{
		DiskBytes:      space.segmentBytes + space.indexBytes,
		LiveBytes:      space.liveBytes,
		FreeBytes:      max(freeBytes, 0),
		DeficitBytes:   max(-freeBytes, 0),
		CompactedBytes: store.mu.compactedBytes,
	}
}

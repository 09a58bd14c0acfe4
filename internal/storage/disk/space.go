package disk

import "github.com/cockroachdb/pebble/v2/vfs"

const (
	reserveStepDivisor = 20
	maxReserveStep     = 4 << 30
	// minReserveStep holds what a node may have in memtables, and flush after it has refused all writes.
	minReserveStep = 256 << 20
	// unknownSize represents a file system that does not report its size.
	unknownSize = 1 << 50
)

// Space is the size of a file system.
type Space struct{ TotalBytes, AvailableBytes int64 }

// MeasureSpace returns the size of the file system of path. One that does not report it never counts as full.
func MeasureSpace(fileSystem vfs.FS, path string) Space {
	usage, err := fileSystem.GetDiskUsage(path)
	if err != nil || usage.TotalBytes == 0 {
		return Space{TotalBytes: unknownSize, AvailableBytes: unknownSize}
	}
	return Space{TotalBytes: int64(usage.TotalBytes), AvailableBytes: int64(usage.AvailBytes)}
}

// IsKnown reports whether the file system reported its size.
func (space Space) IsKnown() bool { return space.TotalBytes != unknownSize }

// GetReserveStep returns the unit, in bytes, of what a node leaves free: uploads leave three steps, repair two,
// growing metadata one and a half, and segment compaction one. The rest is for deletions and the Raft logs.
func (space Space) GetReserveStep() int64 {
	return max(min(space.TotalBytes/reserveStepDivisor, maxReserveStep), min(space.TotalBytes/8, minReserveStep))
}

// IsFullForMetadata reports whether operations that grow the metadata must be refused.
func (space Space) IsFullForMetadata() bool { return space.AvailableBytes < space.GetReserveStep()*3/2 }

// IsShort reports whether uploads are within one step of being refused.
func (space Space) IsShort() bool { return space.AvailableBytes < 4*space.GetReserveStep() }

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

// SubtractReservations returns fileSystem with getReservedBytes less space available, for writers that must leave it to another.
func SubtractReservations(fileSystem vfs.FS, getReservedBytes func() int64) vfs.FS {
	return &reservingFS{fileSystem, getReservedBytes}
}

type reservingFS struct {
	vfs.FS
	getReservedBytes func() int64
}

func (fs *reservingFS) Unwrap() vfs.FS { return fs.FS }

func (fs *reservingFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	usage.AvailBytes -= min(usage.AvailBytes, uint64(fs.getReservedBytes()))
	return usage, err
}

// IsKnown reports whether the file system reported its size.
func (space Space) IsKnown() bool { return space.TotalBytes != unknownSize }

// GetReserveStep returns the unit, in bytes, of what a node leaves free. Of the chunk store's writers, uploads leave
// three steps, repair two, and segment compaction one. Purpose lists those of the metadata stores.
func (space Space) GetReserveStep() int64 {
	return max(min(space.TotalBytes/reserveStepDivisor, maxReserveStep), min(space.TotalBytes/8, minReserveStep))
}

// Purpose is a reason to write to the metadata stores. Its value is what that writer leaves free, in quarters of a reserve step.
// What all of them leave is for the writers that cannot wait: log appends, flushes, compactions, and the deletion of snapshots.
type Purpose int64

const (
	// PurposeSpareCopy is data that only saves time: log entries for a replica that is behind, and the tables of a salvaged store.
	PurposeSpareCopy Purpose = 16
	// PurposeGrowth adds names, inodes, extents or extended attributes, or stores rows a second time.
	PurposeGrowth Purpose = 6
	// PurposeHistory is a client's removal or change of rows, which a snapshot of the volume may keep in its history.
	PurposeHistory Purpose = 3
	// PurposeReplacement stages a Raft snapshot in the space of the state that it replaces.
	PurposeReplacement Purpose = 2
)

// GetFreeBytes returns what purpose may still write, which may be negative.
func (space Space) GetFreeBytes(purpose Purpose) int64 {
	return space.AvailableBytes - int64(purpose)*space.GetReserveStep()/4
}

// IsFullFor reports whether writes for purpose must stop.
func (space Space) IsFullFor(purpose Purpose) bool { return space.GetFreeBytes(purpose) < 0 }

// IsShort reports whether uploads are within one step of being refused.
func (space Space) IsShort() bool { return space.IsFullFor(PurposeSpareCopy) }

package metapb

import "math"

// IsValid reports whether id can name a snapshot. A valid number leaves room for the epoch that follows it.
func (id *SnapshotID) IsValid() bool { return id.GetNumber() > 0 && id.GetNumber() <= math.MaxInt64 }

// IsEqual reports whether two IDs name the same attempt.
func (id *SnapshotID) IsEqual(other *SnapshotID) bool {
	return id.GetNumber() == other.GetNumber() && id.GetNonce() == other.GetNonce()
}

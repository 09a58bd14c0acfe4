package volume

import (
	"cmp"
	"fmt"
)

// ClusterVersion selects the rules by which a log entry applies. Each log stores its own, and only an entry of that
// log raises it. So every replica applies an entry by the same rules, whichever build applies it and however late.
type ClusterVersion uint32

const (
	// ClusterVersion1 is the version of a log in which no entry names one.
	ClusterVersion1 ClusterVersion = 1
	// ClusterVersion2 adds write leases and the checks that the comment of package shardstate lists.
	ClusterVersion2 ClusterVersion = 2
	// ClusterVersion3 has the rules that the comment of package shardstate lists.
	ClusterVersion3 ClusterVersion = 3
	// ClusterVersion4 has the rules that docs/formats.md lists. Each rule is a method of ClusterVersion.
	ClusterVersion4 ClusterVersion = 4
	// ClusterVersion5 has the rules that docs/formats.md lists. Each rule is a method of ClusterVersion.
	ClusterVersion5 ClusterVersion = 5
	// BaseClusterVersion is supported by every build with which this one communicates, so any entry may name it.
	BaseClusterVersion = ClusterVersion3
	// PreviousClusterVersion is that of the previous release. A client needs a build and an active version that are no older.
	PreviousClusterVersion = ClusterVersion4
	// LatestClusterVersion is the highest version that this build can apply.
	LatestClusterVersion = ClusterVersion5
)

// HasActivation reports whether the control log stores the version that every shard has reached.
func (version ClusterVersion) HasActivation() bool { return version >= ClusterVersion4 }

// CheckSupported returns an error if only a newer build knows the rules of version.
func (version ClusterVersion) CheckSupported() error {
	if version > LatestClusterVersion {
		return fmt.Errorf("cluster version %d needs a newer build: this one supports versions up to %d", version, LatestClusterVersion)
	}
	return nil
}

// GetLower returns the lower of two versions, of which 0 is unknown and ignored.
func (version ClusterVersion) GetLower(other ClusterVersion) ClusterVersion {
	return min(cmp.Or(version, other), cmp.Or(other, version))
}

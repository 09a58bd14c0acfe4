package volume

// ClusterVersion selects the rules by which a log entry applies. Each log stores its own, and only an entry of that
// log raises it. So every replica applies an entry by the same rules, whichever build applies it and however late.
type ClusterVersion uint32

const (
	// ClusterVersion1 is the version of a log in which no entry names one.
	ClusterVersion1 ClusterVersion = 1
	// ClusterVersion2 adds write leases and the checks that docs/formats.md lists.
	ClusterVersion2 ClusterVersion = 2
	// LatestClusterVersion is the highest version that this build can apply.
	LatestClusterVersion = ClusterVersion2
)

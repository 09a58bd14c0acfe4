package volume

// HasSnapshots reports whether shards and the control log apply the commands of snapshots.
func (version ClusterVersion) HasSnapshots() bool { return version >= ClusterVersion4 }

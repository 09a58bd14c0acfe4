package volume

// HasRequestedLabels reports whether a client can label an inode of a new tenant ahead of the scan.
func (version ClusterVersion) HasRequestedLabels() bool { return version >= ClusterVersion5 }

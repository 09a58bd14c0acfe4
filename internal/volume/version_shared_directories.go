package volume

// HasFileDelegations reports whether the locks of a single file can be delegated to a region.
func (version ClusterVersion) HasFileDelegations() bool { return version >= ClusterVersion4 }

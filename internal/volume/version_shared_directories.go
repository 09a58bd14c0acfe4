package volume

// HasFileDelegations reports whether the locks of a single file can be delegated to a region.
func (version ClusterVersion) HasFileDelegations() bool { return version >= ClusterVersion4 }

// HasUnsavedFiles reports whether other regions' leases on listings and subtrees omit a new empty file until its first change.
func (version ClusterVersion) HasUnsavedFiles() bool { return version >= ClusterVersion4 }

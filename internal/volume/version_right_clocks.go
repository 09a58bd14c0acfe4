package volume

// HasRightClockRegions reports whether a stored write right names the region whose clock measures its idle time.
func (version ClusterVersion) HasRightClockRegions() bool { return version >= ClusterVersion4 }

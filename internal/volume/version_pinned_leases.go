package volume

// HasPinnedLeases reports whether an Acquire can lease the keys of open files beyond the limit of its region.
func (version ClusterVersion) HasPinnedLeases() bool { return version >= ClusterVersion5 }

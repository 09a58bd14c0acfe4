package volume

// HasFailbackDeferral reports whether a renewal may say that the acting owner defers a failback.
func (version ClusterVersion) HasFailbackDeferral() bool { return version >= ClusterVersion4 }

package volume

// HasFailbackDeferral reports whether a renewal may say that the acting owner defers a failback.
func (version ClusterVersion) HasFailbackDeferral() bool { return version >= ClusterVersion4 }

// HasSpareCapacityReports reports whether a renewal may say that its replica could take another region's clients.
func (version ClusterVersion) HasSpareCapacityReports() bool { return version >= ClusterVersion5 }

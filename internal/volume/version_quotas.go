package volume

// HasSizeReservations reports whether a file can hold quota for an overwrite or an append that is in progress.
func (version ClusterVersion) HasSizeReservations() bool { return version >= ClusterVersion5 }

// HasRefillRanges reports whether a Write can exempt a range of sizes from the quota, and learn how many freed bytes were above the limit.
func (version ClusterVersion) HasRefillRanges() bool { return version >= ClusterVersion5 }

// RefusesByCurrentUsage reports whether a shard refuses growth for the other shards' usage only if that was read after the request.
func (version ClusterVersion) RefusesByCurrentUsage() bool { return version >= ClusterVersion5 }

// HasPartialQuotaChanges reports whether the control log can change one limit of a quota and keep the other.
func (version ClusterVersion) HasPartialQuotaChanges() bool { return version >= ClusterVersion5 }

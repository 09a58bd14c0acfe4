package volume

// HasLockPositions reports whether a lock request keeps its position among the waiters when it is queued again, and at a takeover.
func (version ClusterVersion) HasLockPositions() bool { return version >= ClusterVersion5 }

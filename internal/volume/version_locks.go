package volume

// HasLockPositions reports whether a lock request keeps its position among the waiters when it is queued again, and at a takeover.
func (version ClusterVersion) HasLockPositions() bool { return version >= ClusterVersion5 }

// KeepsAbandonedLocks reports whether the locks of an ended session stay reclaimable however many other locks are abandoned with them.
func (version ClusterVersion) KeepsAbandonedLocks() bool { return version >= ClusterVersion5 }

// ReclaimsUnclaimedLocks reports whether a client can reclaim a lock that its ended session held under a write lease.
func (version ClusterVersion) ReclaimsUnclaimedLocks() bool { return version >= ClusterVersion5 }

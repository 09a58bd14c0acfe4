package volume

import "time"

// ReadOnlyLockTerm is how long the shared lock of a read-only session may keep a writer out. The session is evicted afterwards.
const ReadOnlyLockTerm = 30 * time.Second

// BoundsReadOnlyLocks reports whether lock tables know their read-only sessions, and list those that block a writer.
func (version ClusterVersion) BoundsReadOnlyLocks() bool { return version >= ClusterVersion5 }

// HasLockPositions reports whether a lock request keeps its position among the waiters when it is queued again, and at a takeover.
func (version ClusterVersion) HasLockPositions() bool { return version >= ClusterVersion5 }

// KeepsAbandonedLocks reports whether the locks of an ended session stay reclaimable however many other locks are abandoned with them.
func (version ClusterVersion) KeepsAbandonedLocks() bool { return version >= ClusterVersion5 }

// ReclaimsUnclaimedLocks reports whether a client can reclaim a lock that its ended session held under a write lease.
func (version ClusterVersion) ReclaimsUnclaimedLocks() bool { return version >= ClusterVersion5 }

// HasFailoverCoolDown reports whether a directory is delegated again soon after a failover or failback of its region's clients.
func (version ClusterVersion) HasFailoverCoolDown() bool { return version >= ClusterVersion5 }

// HasLockMarkers reports whether a replica can log in batches which sessions have locks under its write leases.
func (version ClusterVersion) HasLockMarkers() bool { return version >= ClusterVersion5 }

// BatchesLockYields reports whether one entry can end several delegations.
func (version ClusterVersion) BatchesLockYields() bool { return version >= ClusterVersion5 }

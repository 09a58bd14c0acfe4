# A region's expiry removed the markers of held locks

**Found by** an independent test of overload, before [markers](lock-markers.md) were released.

**Symptom.** A mount held 400 locks, and was cut off for 25 s. Its node returned after 6 s. Nobody asked for those locks, yet 271 were lost, and the mount failed with `EIO`.

**Cause.** The replica removed the marker of each lease that had ended. Applying its own region's expiry ends all its leases, while their holders keep their locks.

**Fix.** Invariant: only the holder's return of a lease removes its marker, since only that shows that the locks are released or claimed. `proposeLockMarkers` enforces it.

**Cost.** More markers outlive their locks. Each is one row, until the file is deleted, logged or marked again. After its session has ended, it sends [one lock](bug-stale-lock-marker.md) through the log.

**Test.** `regression/locks/expired_region_removes_lock_markers.py`.

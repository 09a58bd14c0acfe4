# A failover loses unsaved writes of contended files (open)

**Found by** an independent test of the mount.

**How it shows.** Three mounts change the same files, and one region's nodes are killed or paused for 5 s. That region's mount gets `EIO` from `write`, `fsync`, `flock` and `close`.
It did in 4 of 4 runs on a loaded machine, and in 1 of 4 later ones. Version 2 passed 3 of 3. No saved data was lost.

**Cause.** Unknown. The errors fit a write lease that expires during the failover, and passes on before its changes commit. The holds of the lease around changes of size may widen that window; that is a guess.

**No fix was attempted.** Loads of only two to five of its kinds of call did not show it, in one run each.

**Test.** `leases/failover_loses_contended_writes`, expected to fail.

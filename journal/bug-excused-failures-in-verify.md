# `kivo verify` excused failures that the promises do not

**Found by** a review of the checks against the promises.

**How it showed.** By reading. `availability` excused every failed call on a mount until 30 s after a fault of that mount, although no call
may fail while its session lives. The audit had been limited to 32 concurrent calls after some took over 30 s. No fault restored a cluster.

**Cause.** The history did not say whether a session had survived. The limit changed the workload instead of the product.

**Fix.** On a dev cluster, the recorder samples each mount's daemon PID and its count of opened sessions. A session that has ended looks
unchanged until its successor opens, so it counts as live only up to the last change that it made. Within such a period, only a call that writes, or follows a failed write, may
fail, because the history does not show whether its write lease expired. The first 30 s of a later session stay excused, for lost locks.
The audit has no limit across workloads. The fault `restore` backs up all nodes, lets them run, and restores them.

**Not covered.** A restore that discards saves contradicts every check, so the mounts are cut off during the discarded history. The scripts
`restored_cluster_*` cover mounts that have seen it. The two renames of an edit are still timed one by one, because the limit of 30 s is per call.

**Test.** `check`: `TestImpairedMountFailsNoReadWhileItsSessionLives`.

**Cost.** None in the product.

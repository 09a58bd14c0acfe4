# Many open files kept expired pages, and blocked reads ended the mount

An independent test at the mount's limits found both, after one pause or partition.

| Mount has | Before | After |
|---|---|---|
| 150,000 open files with a cached page | Old content for 1.9 to 2.6 s after another mount's save | 0 s |
| 1,000 files with a blocked read, in a pause | Every new daemon was killed, and the supervisor died at 16,384 threads | It recovered after 3 restarts; 0 s |
| 3,000 such files, in a partition | The same, and old content throughout | The supervisor lives; 1.5 and 2.9 s |

The last column has one run for each figure, on 18 cores with about 400 runnable threads of other work. One run of the last row had not recovered 20 s after the heal.

**Causes.** The watchdog began at the deadline, dropped one file at a time, waited 2 ms for each that blocked, and dropped earlier files again in each scan.
Each exit of a daemon added a thread for each blocked file. It killed a new daemon before that could read the requests that blocked the drops.

**Invariants.** A deadline leaves time for all drops. A blocked range has one thread, and delays no other file. Only a daemon that could read its requests is killed.

**Fix.**

- 64 workers take tasks by priority: newly expired files, parts of blocked ranges, splits, repetitions. A worker that blocks is replaced.
- The daemon sets deadlines earlier by 2 µs for each cached file and 100 µs for each of the first 4,096, up to 1.5 s. Starting early in the supervisor alone
  would break the rule that no drop precedes its deadline, on which reads into mappings depend.
- A range that is still blocked is repeated by its own thread. A refused split is retried, and one around known reads has a reserve.
- A daemon under 5 s old is not killed while the kernel has unread requests.

**Failed attempts.** One goroutine for each part, locked to its thread, gave 8.9 s of old content: parts that had not even started counted as blocked and were split,
and 4,000 goroutines queued at one mutex. With the workers but `GOMAXPROCS` 2, 1,000 blocked files still took 1.0 s, inferred to be the wait for the runtime's
monitor thread. So it is 64 during a burst.

**Tests.** `stress/open_files_outlive_lease_in_partition` and `stress/blocked_reads_make_supervisor_end_mount` depend on the machine's speed.
CI runs the tests of `watchdog_test.go` instead, in virtual time.

**Cost.** A mount with thousands of cached open files renews them more often, and drops their pages earlier in a failover.

**Still open.** The time for a thread is an estimate, which an overloaded host exceeds. Linux has no drop that skips locked pages.

# A watcher stalled after a gap, or exited after a restart

**Found by** independent tests of the connectors and of recorded histories.

| How it showed | Cause | Fix |
|---|---|---|
| After a gap in a directory of 120,000 files, `kivo watch` printed only `progress`, for good | Each call of `Next` began the listing again, and the command interrupts it every 5 s | The listing runs apart from the call, until it is complete or the watcher is closed |
| After a restart of a new cluster, watchers exited with `ENOTSUP` | A replica that had yet to apply its log took its version for the cluster's (by reading) | No client exists before version 4, so such a replica answers that it is unavailable |

**Cost.** A listing is held as a slice until it is complete, beside the feed's table.

**Tests.** `regression/connectors/watch_stalls_after_gap_in_large_directory.py` and `watch_exits_after_restart_of_new_cluster.py`.

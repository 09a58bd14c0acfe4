# What the fixes at the limits cost

99b50fae against fc5e4f8d, which has the fixes for full and hung disks, collection, upload memory, deep trees, the mount's waits and `WriteFile`.
Each ran three times, alternately, on a dev cluster on an otherwise idle virtual machine with 32 cores. The fixes were timed together, not each alone.
The figures are in ms for east / west / europe: the median run, and the worst one in brackets.

```sh
kivo bench save --size 16KiB --rate 160 --warmup 3s --duration 8s
kivo bench private-writes --size 16KiB --warmup 3s --duration 8s    # also with --api
```

| Call | Before | After |
|---|---|---|
| Save, p50 | 37.3 / 37.5 / 77.4 (37.6 / 38.0 / 78.1) | 37.4 / 37.7 / 77.8 (38.1 / 38.6 / 78.5) |
| Save, p99 | 40.5 / 41.1 / 81.0 (42.6 / 41.9 / 82.1) | 40.7 / 41.5 / 81.9 (42.1 / 42.1 / 82.0) |
| Overwrite on a mount, p50 | 33.1 / 32.9 / 73.2 (33.3 / 33.1 / 73.3) | 33.4 / 33.5 / 73.4 (34.1 / 33.6 / 73.5) |
| Overwrite in the Go API, p50 | 32.7 / 33.3 / 73.0 (32.9 / 33.3 / 73.3) | 33.1 / 32.9 / 73.5 (33.2 / 33.2 / 73.6) |

Every median is within 1 ms of the earlier build's. Two more cases gave no usable figure. Saves of 64 MiB varied from 0.3 to 5.5 s in both builds, and failed in the last run,
probably because the earlier runs had filled the disk. A spool under a snapshot was offered 60 jobs/s per mount, and backed up alike in both.
The later fixes of the mount's queues, open files, watches and backups are not timed.

# A mapping slowed every unlock

An independent test of locks found that one idle mapping, such as SQLite's WAL index, made every unlock on its mount many times slower than in 4f320e9.

- **Cause.** An unlock [writes back mapped stores](bug-unlock-without-writes.md). Each write-back started a thread in the supervisor, unshared its descriptors and opened
  the file. Before Linux 6.16 it dropped the pages and slept for 10 ms.
- **Fix.** That thread keeps the file open while requests come within 0.1 s of each other, and serves a socket of its own. The daemon has it close the file with the
  program's last descriptor, so that `umount` is not refused. Before 6.16 it calls `fsync`, and the drop follows only if that takes over 20 ms.
- **Failed attempt.** Passing each request to that thread through the supervisor's common socket left unlocks 4.6 times slower.
- **Regression.** An independent test of this fix got `EBUSY` from 13 of 24 calls of `umount` after a process had exited with a mapping whose descriptor it had closed. No `FLUSH` ends a mapping,
  so the supervisor's descriptor now stays open only beside a file that has had no `FLUSH` (`umount_is_busy_after_mapper_exits`). After any `close` of that file, also of a duplicate, each unlock pays for the open again.
- **No free unlock.** `fuse_page_mkwrite` (6.12) sends no request, so only the kernel knows whether a page is dirty. Skipping shared locks would weaken promise 8.
- **Test.** `TestUnlocksShareOneDescriptorAndSaveEveryStore`, and the script `mapping_slows_every_unlock`.
- **Cost.** Pairs of lock and unlock per second, without and with a mapping, once each at a load average of 90 on Linux 7.3: 5,419 and 402 before; 4,855 and 2,662 now.
  Unlocks that are over 0.1 s apart still pay for the open. Older kernels add an `FSYNC` request (not timed).

**Open.** An independent test measured a mapping whose descriptor was closed: 627 locks per second beside one, and 4 beside 200, against over 10,000 in version 2.
`locks/closed_mapping_slows_every_unlock` is expected to fail.
So is `locks/mapping_slows_every_unlock`, at times: beside an open descriptor the rate is usually a third or more of that without a mapping, but in one run of the whole suite it was a sixth.

**Later.** The supervisor now opens the file through a clone of the mount (`open_tree`), which fails no `umount`, and so keeps it after a `FLUSH` too. Without `CAP_SYS_ADMIN` nothing changes.
Beside a closed descriptor the rate went from 261 of 7,140 locks per second (one run) to 3,266 of 7,764 and 2,318 of 5,068, at a load average of over 200. Both scripts are now marked intermittent,
because each unlock still wakes one thread per mapping, and a ratio of times can miss on a busy host. `cachestat` in the daemon would avoid that thread. It was rejected by reasoning:
a daemon with a descriptor on its own mount sends itself a `FLUSH` when it dies.

**Later still.** That reasoning was wrong: the supervisor's opens get `FOPEN_NOFLUSH`. The first write-back now passes its private descriptor to the daemon, and an unlock skips each file
for which `cachestat` counts no dirty page and none under write-back (`supervisor/page_probe.go`). It reads the same tags as `sync_file_range`.
Tests: `TestUnlockSavesAStoreAfterUnlocksOfCleanPages` and `TestProbeReportsCleanPagesOfASmallFileUntilItIsIdle`.

| Idle mappings of 32 KiB | Locks per second before | After |
|---|---|---|
| 0 | 4,345 | 4,546 |
| 1 | 2,095 | 3,789 |
| 20 | 306 | 2,751 |
| 200 | 4 | 1,070 |

These are medians of three seconds in one run each, on Linux 7.3 at a load average of several hundred. Nothing changes without `CAP_SYS_ADMIN` and [`CAP_FOWNER`](bug-cachestat-hangs-dying-daemon.md), before Linux 6.16, or for a file with over
2,048 cached pages, each of which `cachestat` would visit. Both scripts stay marked, because they compare times.
Rejected by reasoning: ending the lease of an idle mapping would drop pages that a read from another file system may have pinned, and `syncfs` does not wait for FUSE's write-back on every kernel.

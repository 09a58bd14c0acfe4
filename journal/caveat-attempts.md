# Attempts to remove caveats

**Since.** This is the state of version 3. Version 4 [refuses hidden callers](hidden-callers.md) by default, and
[follows renamed directories](directories-in-use.md). Most scripts of hidden callers were deleted; `regression/limits.txt` has the current limits.

A review of the [documented caveats](caveats.md) found these without evidence. Each attempt was a changed build on a dev cluster with the default round trips,
run once beside the unchanged build, at a load average of about 200. None was adopted.

## They failed, or only narrow the caveat

| Caveat | Attempt | Result | Unchanged build |
|---|---|---|---|
| An unsynced write may be invisible elsewhere | Every `write` commits | Another mount saw 30 of 30 writes, at 190 ms each from europe, but none of 10 mapped stores. | None of either; 3 ms |
| Pages miss a save for 0.5 s after a new lease | Maintenance runs every 10 ms | After six restarts, `sendfile` still missed the save for 21 to 28 ms. Watching inherited files before the first reply was not tried. | 508 to 516 ms (`mount/sendfile_misses_save_after_restart`). After a partition, at most 3 ms beyond the first commit. |
| A dead daemon's changes fail | The next daemon repeats MKDIR and UNLINK | Four of four calls got `EEXIST` or `ENOENT` from their own effect. A record of results across sessions was not tried. | `ECONNABORTED` |
| An unmount commits for only 5 s | The limit is an hour | Without a quorum, the mount exited with its session after 9.9 s. `close` failed even if the quorum returned after 7 s. | It exited after 6.1 s, and `close` failed. The write was saved in both. |
| A hidden caller detaches a mount on a file with over eight links | No limit of names | `mount/hidden_caller_detaches_mount_on_changed_links` passed, and failed again with a restart of the daemon before its `chmod`. By reading, each remote rename would add a name for as long as the node lives. | It fails without the restart |
| `EOVERFLOW` in 32-bit programs | The daemon numbers inodes from 1 | After a restart, an open file's number changed, and another file had its old one. A table in the supervisor was not tried; mounts would still disagree. | The numbers stayed |
| Without `CAP_DAC_READ_SEARCH`, a watch keeps an unlinked file | The supervisor's directory of nodes has every node of the kernel | The watched files were collected, but `fstat` of an unlinked open FIFO gave `EIO`. That directory presents each node as a regular file (inferred as the cause). | The files stayed; the FIFO worked |
| Reopening an unlinked file through `O_PATH` gives `ESTALE` | Any inode that exists can be opened | Eight of eight calls succeeded, but `TestOpenFileSurvivesUnlink` failed: an inode that nothing retains could be opened too. By reading, a round that has this mount's report would collect it while it is open. | The first five failed (`mount/unlinked_path_descriptor_cannot_be_reopened`) |

## They worked

So these caveats can be removed. No independent test has seen the changes.

| Caveat | Attempt | Result | Why it was not adopted |
|---|---|---|---|
| Zeros after an appender's stall | A fill waits for the appender without a bound | No zeros in eight rounds, and reads waited up to 5.5 s. The unchanged build returned zeros in all six rounds with a stall (`mount/stalled_appender_exposes_zeros`). The tests of sizes and followers passed. | By reading, a fill can then wait for as long as a former appender stays runnable, while the lock's next holder waits for that fill. |
| A new owner is denied `fchmod` | Write-only files are watched too; directories were not tried | `EPERM` in 0 of 20 calls instead of 20. `mount/hidden_root_cannot_futimens_after_chown` passed too. | Appenders then recall each other. With 18, a synced append took 147 to 187 ms instead of 48 to 92 ms, and beside a silent one 2.7 s instead of 0.04 s. Hundreds were not measured. |
| `ENOTCONN` after the supervisor's death | The daemon executes a supervisor, which adopts its descriptors | 1,614 of 1,614 reads succeeded, and so did an old descriptor. All failed on the unchanged build. | The mount then outlives its command, and a new `kivo mount` fails with "already mounted". Whatever restarts mounts would have to change too. |
| `seekdir` to an old position fails | No limit of memory | With 120 open listings of 16,000 long names, the seek succeeded. The daemon had 374 MiB instead of 271 MiB. | Any user could then exhaust the daemon's memory sooner. |

# Change times

**Since.** Changes take their times from [a clock of the shard](bug-delayed-change-keeps-old-time.md). That entry has a second attempt at the open case.

Independent tests of programs, leases and the mount found four ways in which ctime or a mode lagged.

| Symptom | Cause | Fix | Script |
|---|---|---|---|
| ctime and a directory's mtime went back by up to 30 ms | An entry has its proposer's time, and the log orders entries by arrival | Apply never lowers them | `change_time_goes_back` |
| An incremental `tar` never archived a saved write | Its ctime was that of the `write` call, before the backup read the old content | ctime is at least the time of the commit | `incremental_backup_skips_saved_write` |
| `tar` reported a changed file after a `chmod` had returned | A change to the current values committed in the background | That optimization is deleted | `tar_fails_after_redundant_chmod` |
| Another mount saw the old mode after `fchmod` and `close` | The change joined a writer's buffer, and a reader's `close` committed nothing | It does after a buffered change of attributes | `fchmod_is_invisible_after_close` |

- **Open.** A commit's time is taken when it is proposed. A backup that starts, and reads the file, within the following round trip still misses it.
  `programs/backup_during_commit_skips_saved_write` is expected to fail.
- **Failed attempt** (not committed). After their changes were answered, `close` and `fsync` committed a second Write that only raised ctime. The script passed 3 of 3 runs.
  But ctime then changes after the final content is visible: a `tar` that started after another read had returned that content reported a changed file in 6 of 10 saves, against 0 of 10.
  `truncate` by path was still missed 10 of 10 times, so every change would need its own second commit. Nine tests of `client` failed; most of them count commits or requests.
  Medians in three alternating runs, on a loaded machine: a small save took 102-105 ms instead of 69-72 ms in east, and an append with `fsync` 146-148 ms instead of 74-76 ms in europe.
- **Cost (reasoned).** A `chmod`, `chown` or `utimens` to the current values takes a commit. A client whose clock is far ahead leaves a ctime that later changes raise by only 1 ns.

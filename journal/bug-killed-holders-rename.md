# A killed holder's rename replaced the next holder's save

- **Found by** an independent test of the mount.
- **Symptom.** A process that held a lock was killed during `rename` or `unlink`. The next holder saved the file, and the dead one's call then replaced or removed it.
- **Cause.** The daemon answered a killed caller at once, with its change still in flight. The exit released the lock.
- **Fix.** A change that was sent is decided before the reply, so before the process can exit. A kill still ends every other wait. A killed daemon's calls in flight are [a separate bug](bug-dead-daemons-rename.md).
- **Test.** `regression/mount/killed_holders_rename_replaces_next_save.py`, `regression/leads/killed_holders_rename_lands_under_other_mounts_lock.py` and `TestOnlyAKillEndsACall`.
- **Cost** (reasoned, not timed). A killed process exits only when its change is decided or the session ends. If that shard has no quorum while the session lives, it waits for the shard.

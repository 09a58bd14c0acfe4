# Released locks kept a restarted mount unwritable

- **Found by** independent tests of locks and of the mount.
- **Symptom.** After a daemon restart all changes failed, although the POSIX lock had been released through a second descriptor, or its exact range was unlocked.
- **Cause.** The supervisor's table had one flag per descriptor, without owners or ranges.
- **Fix.** The lock record lists each owner's ranges. The next daemon subtracts each unlock and close from them, also while it has no session.
- **Test.** `released_lock_counts_as_lost.py` in `regression/locks` and `regression/mount`, `regression/locks/range_unlock_after_daemon_restart.py`, `regression/mount/range_unlock_leaves_mount_unwritable.py` and `TestLostLockEndsWithItsLastByte`.
- **Cost** (reasoned). One small write for each range that a call changes.

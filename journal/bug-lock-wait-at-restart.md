# A daemon restart failed a lock wait, and PHP continued without the lock

- **Found by** an independent test with real programs.
- **Symptom.** `flock` in `session_start` returned `ECONNABORTED`. PHP ignores that, so two requests held one session and an update was lost.
- **Cause.** Closing the dead daemon's clone of the FUSE descriptor aborted every request that it had read.
- **Fix.** All daemons serve one clone. The supervisor answers the dead daemon's requests from their records in shared memory, and leaves lock requests, which fit whole in a record, to the next daemon. A daemon that exits on SIGTERM leaves its lock waits unanswered as well. The supervisor fails them if daemons have failed to start for 10 s, because their callers cannot be killed meanwhile.
- **Rejected** (by reading). `fuse_setlk` turns a reply of `EINTR` into `ERESTARTSYS`. Without a pending signal nothing restarts the call, and the program sees error 512. `FUSE_NOTIFY_RESEND` needs Linux 6.9.
- **Test.** `regression/programs/php_session_update_is_lost_after_lock_wait.py` and `TestLockWaitsOutliveTheDaemon`.
- **Cost.** None known. Resumed waits queue again.
- **Not covered.** A wait still fails with `EIO` when the session ends, as do the calls that follow it until the next session.

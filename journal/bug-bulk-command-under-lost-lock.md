# `kivo cp` and `rm` wrote under a lost lock

- **Found by** an independent test of locks.
- **Symptom.** A holder whose session was evicted overwrote and deleted the next holder's files, with exit status 0.
- **Cause.** The commands bypass the mount through a session of their own, which knows nothing of the mount's lost locks.
- **Fix.** The commit request that precedes the bypass fails while the mount refuses changes. The command then uses system calls, which fail. A lock can also be lost while the command runs, so a mount on which any lock is held is not bypassed for changes.
- **Test.** `regression/locks/bulk_command_writes_under_lost_lock.py` and `regression/locks/running_bulk_command_outlives_lock.py`.
- **Cost** (reasoned, not timed). On a mount with a held lock, each directory takes a few round trips per file.

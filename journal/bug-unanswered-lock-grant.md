# An unanswered grant counted as a lost lock

- **Found by** an independent test of the [resumed lock requests](bug-lock-wait-at-restart.md).
- **Symptom.** After a daemon restart a lock call failed, and the mount refused all changes until that process closed the file, although it held no lock.
- **Cause.** The daemon died between recording a grant and its reply. The next one found the record as a lost lock.
- **Fix.** The record names the request that added each range. The supervisor asks the kernel which lock requests are unanswered, by answering their interrupt: `fuse_dev_do_write` gives `ENOENT` for the others. It removes their ranges, and the next daemon resumes exactly those requests. The shared lock that a waiting `flock` upgrade has released also leaves the record at once.
- **Test.** `regression/locks/failed_lock_call_leaves_mount_unwritable.py`, `TestLockWaitsOutliveTheDaemon` and `TestGrantIsRecordedApartFromEarlierRanges`.
- **Cost** (reasoned). Two more small writes when an owner adds a range.

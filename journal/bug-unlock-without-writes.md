# A lock passed without its holder's writes, and the unlock succeeded

- **Found by** independent tests of locks; the first case was a documented limit.
- **Symptom.** A holder wrote another file and unlocked while cut off, and the next holder read the old value. With a lock file that is unlinked before the unlock, half of the increments were lost without any fault. A cut-off holder's unlock returned 0 although another mount had the lock.
- **Cause.** An unlock saved only the locked file. The others committed later, when that inode's lock left the mount, and no caller learned the outcome. The unlock did not check the session.
- **Fix.** An unlock, a downgrade and a `close` of the lock's descriptor commit all files and mapped stores. They fail if the session has ended, or if the lock or any buffered change was lost since the grant. Unlinking, renaming or replacing a locked file commits first too, because the next holder does not wait for the unlock.
- **Test.** `regression/leads/lock_passes_without_holders_writes.py`, `regression/locks/unlinked_lock_file_loses_update.py`, `regression/locks/unlock_hides_lost_lock.py` and `TestRemovalOfALockedNameCommitsOtherFiles`. `TestCutOffHolderIsFencedInEveryFile` now requires an error from the close of a lost lock, where it required none.
- **Cost** (reasoned). An unlock takes a commit whenever any file on the mount is dirty, and waits for that file's shard. With mappable pages it also asks the kernel for a write-back, because no request shows a store. That [halves](bug-slow-unlock.md) the rate of local locks. Another process's lost write fails it, since Linux does not say which files a lock guards.
- **Cost** (measured once). A read-only SQLite query takes 71 ms instead of 0.09 ms while another process on its mount writes a log. The holder of a shared lock may write too, so its unlock commits as well.

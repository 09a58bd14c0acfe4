# A lock outlived its close

- **Found by** an independent test of locks.
- **Symptom.** After `close` had returned, `LOCK_NB` failed if the file had unsaved writes. A new descriptor could also inherit the closed one's OFD lock, and keep it.
- **Cause.** `RELEASE` is asynchronous, and unlocked only after a commit. Meanwhile the kernel reused the owner ID, which is derived from the address of the closed file.
- **Fix.** The commit moved to `FLUSH`, and `RELEASE` unlocks at once. A lock request waits for each `RELEASE` of a locking descriptor that the daemon has read, and for up to 0.1 s after such a descriptor's `FLUSH`.
- **Test.** `regression/locks/lock_outlives_close.py` and `regression/locks/new_descriptor_inherits_closed_lock.py`.
- **Cost** (reasoned). After a close that is not the last, as by a child process, other lock calls on that file and mount wait for up to 0.1 s.
- **Not covered.** A `RELEASE` that the kernel holds back for over 0.1 s, behind 1,024 background requests.

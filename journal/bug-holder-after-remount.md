# A lock holder wrote through a new mount

- **Found by** an independent test of the locks' leads.
- **Symptom.** A mount was stopped and started while a process held `flock`. Another mount took the lock and saved a file, which the first process then replaced by path.
- **Cause.** Only the old supervisor's memory knew the lock.
- **Fix.** The record of locks is a file that the next mount at that place inherits. It refuses changes while `/proc` shows a descriptor of a locked file on the dead connection.
- **Test.** `regression/leads/holder_writes_after_remount.py` and `TestNextMountInheritsTheLockRecord`.
- **Cost** (reasoned). A write of the record at each lock and unlock. After a remount, one old descriptor blocks all changes until it is closed; an unlock on a dead connection reaches no daemon.
- **Not covered.** A holder that the new mount cannot see in `/proc`, one that keeps only a mapping, one that writes through another mount point, and a record whose directory does not outlive the mount.

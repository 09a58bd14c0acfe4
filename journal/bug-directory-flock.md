# A directory's flock has a holder on each mount (no fix exists)

- **Found by** the project's own record, and reproduced by an independent test.
- **Symptom.** Two mounts both get `LOCK_EX` on one directory.
- **Cause.** The `flock` system call (`fs/locks.c`) calls the file's `flock` operation if it has one, and otherwise `locks_lock_file_wait`, which uses only the kernel's inode. `fuse_dir_operations` (`fs/fuse/dir.c`) has neither `flock` nor `lock`. The daemon gets no request.
- **Why it cannot fail instead.** On that path only `security_file_lock` can refuse, and a file system cannot install a security module. `OPENDIR` is the same for a lock as for a listing, so refusing it, or allowing it on one mount at a time, would stop listings. A supervisor that held the local lock itself would make every such call wait forever, and would get no request on which to release it.
- **Why it cannot be repaired later.** `/proc/locks` shows the lock only after the call has returned 0, and cached reads under it send no request.
- **Test.** `regression/leads/directory_flock_has_two_holders.py`, which is expected to fail. Lock a regular file instead.

# Renames between directories wait for each other on one mount (not fixable)

- **Found by** the `availability` check: single calls took 45 s on two overloaded cores.
- **Cause.** `lock_rename` in Linux's `fs/namei.c` takes the superblock's `s_vfs_rename_mutex` whenever the two parents differ, before any
  function of the file system runs. It is held until the rename returns, so the daemon sees one such call at a time and cannot batch them.
- **Why it stays.** The only way to shorten the wait is to answer before the commit, and a `rename` must be durable and have one winner when it returns.
  The last of N callers waits for N commits. More mounts, or the Go API, avoid the mutex.

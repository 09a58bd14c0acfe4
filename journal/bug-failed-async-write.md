# A failed asynchronous write truncated the file

An independent test of the mount found that a failed io_uring or AIO write deleted other mounts' appends.

- **Cause.** `fuse_do_truncate` follows the failure with a `SETATTR` to the kernel's cached size, with the fields of an `ftruncate`.
- **Fix.** Such a request changes no size. The daemon recognizes it by the caller's system call, or without `/proc` by the missing
  probe of `security.capability`, which `do_truncate` makes first.
- **Open (reasoned), only without `/proc`.** After `fallocate`, a write through the page cache or a restart of the daemon, the kernel may skip
  the probe. A write that fails with `EFAULT` then still truncates, and an `ftruncate` after a failed write can fail once with `EIO`.
  An unrelated probe can also hide a rollback.
- **Test.** `TestOutdatedKernelSizeDestroysNothing`, subtests `failed_async_write`.
- **Cost (reasoned).** One read of `/proc` per `ftruncate`.

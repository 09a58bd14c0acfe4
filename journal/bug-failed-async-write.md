# A failed asynchronous write truncated the file

An independent test of the mount found that a failed io_uring or AIO write deleted other mounts' appends. A second one found that the first
fix missed io_uring after a daemon restart or `O_TRUNC`, and refused a hidden caller's `ftruncate` after `ENOSPC`.

- **Cause.** `fuse_do_truncate` follows the failure with a `SETATTR` to the kernel's cached size, with the fields of an `ftruncate`.
  `/proc` shows no call for a worker of io_uring. The first fix counted probes of `security.capability`, which `do_truncate` makes first,
  without their thread or age, and let a request pass whenever the kernel might have skipped the probe.
- **Fix.** Unless `/proc` shows an `ftruncate`, a request for a size that the kernel may have had since this mount's last change needs a probe
  by the same thread within 1 s, which no other request has used. Otherwise it changes nothing. Any other size is no rollback.
- **Open (reasoned), only without `/proc`.** An `ftruncate` to exactly such an outdated size fails with `EIO` if the inode has `S_NOSEC`, as after `fallocate`.
  A rollback passes if another hidden thread reads `security.capability` within 1 s before an `EFAULT`, because all hidden threads have the ID 0.
- **Test.** `TestOutdatedKernelSizeDestroysNothing`, subtests `failed_async_write`; the scripts `aborted_async_write_truncates_file` and `ftruncate_fails_after_failed_write`.
- **Cost (reasoned).** One read of `/proc` per `ftruncate`.

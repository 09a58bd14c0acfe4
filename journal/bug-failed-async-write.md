# A failed asynchronous write truncated the file

An independent test of the mount found that a failed io_uring or AIO write deleted other mounts' appends. A second one found that the first
fix missed io_uring after a daemon restart or `O_TRUNC`, and refused a hidden caller's `ftruncate` after `ENOSPC`.

- **Cause.** `fuse_do_truncate` follows the failure with a `SETATTR` to the kernel's cached size, with the fields of an `ftruncate`.
  `/proc` shows no call for a worker of io_uring. The first fix counted probes of `security.capability`, which `do_truncate` makes first,
  without their thread or age, and let a request pass whenever the kernel might have skipped the probe.
- **Fix.** Unless `/proc` shows an `ftruncate`, a request for a size that the kernel may have had since this mount's last change needs a probe
  by the same thread within 1 s, which no other request has used. Otherwise it changes nothing. Any other size is no rollback.
- **Later fix.** A program's own read of `security.capability` passed for a probe. Now no probe lets such a request shrink the file. It fails with `EINTR` once the kernel
  has the file's size, so a repeated `ftruncate` passes. A suspected loss after another mount's truncation was a wrong guess: its subtest passed before.
- **False refusals.** An independent test of the clients got `EIO` from a hidden `ftruncate` whose probe another thread's `utimes` had used. The bound was older than the `open`.
  It now follows each raise once the inode's lock has been free, and the supervisor compares the exact size before a refusal. `hidden_ftruncate_fails_beside_utimes` shows it.
- **Open (reasoned), only without `/proc`.** After another mount's truncation, an `ftruncate` back to the kernel's size fails with `EIO` if the inode has `S_NOSEC`, as after `fallocate`.
  A rollback after a program's read of that attribute then extends the file with zeros.
- **Test.** `TestOutdatedKernelSizeDestroysNothing`, subtests `failed_async_write` and `failed_async_write_after_truncation`; the scripts `aborted_async_write_truncates_file` and `ftruncate_fails_after_failed_write`.
- **Cost (reasoned).** One read of `/proc` per `ftruncate`. A hidden caller that cuts off another mount's appends without a lock or `stat` can get `EINTR` once.

# A failed asynchronous write truncated the file

**Since.** The inference about hidden callers was [removed](hidden-callers.md) in version 4, with the tests that asserted it. By default
they are refused.

An independent test of the mount found that a failed io_uring or AIO write deleted other mounts' appends. A second one found that the first
fix missed io_uring after a daemon restart or `O_TRUNC`, and refused a hidden caller's `ftruncate` after `ENOSPC`.

- **Cause.** `fuse_do_truncate` follows the failure with a `SETATTR` to the kernel's cached size, with the fields of an `ftruncate`.
  `/proc` shows no call for a worker of io_uring. The first fix counted probes of `security.capability`, which `do_truncate` makes first,
  without their thread or age, and let a request pass whenever the kernel might have skipped the probe.
- **Fix.** Unless `/proc` shows an `ftruncate`, a request for a size that the kernel may have had since this mount's last change needs a probe
  by the same thread within 1 s, which no other request has used. Otherwise it changes nothing. Any other size is no rollback.
- **Failed attempt.** A program's own read of `security.capability` passes for a probe. So 71fbc34 let no probe shrink the file, and failed the request with `EINTR`. An independent test of that fix
  saw a hidden `truncate -s 0` fail in 91 of 219 and 82 of 220 runs beside another mount's appends. It is undone. A suspected loss after another mount's truncation was a wrong guess: its subtest passed before.
- **False refusals.** An independent test of the clients got `EIO` from a hidden `ftruncate` whose probe another thread's `utimes` had used. The bound was older than the `open`.
  It now follows each raise once the inode's lock has been free, and the supervisor compares the exact size before a refusal. `hidden_ftruncate_fails_beside_utimes` shows it.
  `utimes` and `chmod` consume no probe any more.
- **Open, only without `/proc`.** A rollback passes if a hidden thread asks for the size of `security.capability` within 1 s before an `EFAULT`; `hidden_rollback_after_probe_truncates_file` shows it.
  After another mount's truncation it adds zeros (`hidden_rollback_after_probe_extends_file`). It also passes [while the kernel sends no probes](bug-ftruncate-without-effect.md).
- **Test.** `TestOutdatedKernelSizeDestroysNothing`, subtests `failed_async_write` and `failed_async_write_after_truncation`; the scripts `aborted_async_write_truncates_file` and `ftruncate_fails_after_failed_write`.
- **Cost (reasoned).** One read of `/proc` per `ftruncate`. Each raise of a writable file's size costs a call of the supervisor.

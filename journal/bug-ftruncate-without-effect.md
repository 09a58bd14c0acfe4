# A hidden caller's `ftruncate` succeeded without effect

**Since.** The inference about hidden callers was [removed](hidden-callers.md) in version 4, with the tests that asserted it. By default
they are refused.

**Found by** an independent test of the fixes of pages and sizes.

**How it showed.** After `fallocate` and another mount's unsaved append or truncation, `ftruncate` to the preallocated size returned 0, and that earlier change survived in 6 of 6 files.

**Cause.** The daemon cannot tell this request from the [rollback of an asynchronous write](bug-failed-async-write.md), and accepts it without a change if the file has that size.
It compared the committed size, which lacked the other mount's buffered change.

**First fix.** It recalls the other writers first. The call then failed with `EIO`. If the other mount was paused past its lease, the call still succeeded without a commit, and so did not fence it.

**Fix.** The ambiguity came from `S_NOSEC`, which `file_remove_privs` sets before `fallocate` and a cached write, and which stops the probe of `ftruncate`.
After such a request of a hidden caller, the supervisor clears the flag with a `setxattr` of `security.kivo`, which the daemon refuses. That needs the inode's lock,
so the caller can be faster. Until 0.1 s later the daemon therefore requires no probe, unless a write has failed.

**Rejected (by reading Linux 6.12).** A reload of the attributes clears the flag too. But the kernel discards one that overlaps a write, and an accepted one can drop every page.

**Tests.** `TestOutdatedKernelSizeDestroysNothing`, subtests `truncation_without_probe` and `failed_async_write_after_fallocate`; in `regression/mount`,
`hidden_ftruncate_after_fallocate_has_no_effect`, `hidden_ftruncate_after_fallocate_is_refused` and `hidden_ftruncate_does_not_fence_paused_writer`.

**Open.** In that interval, the rollback of a write that fails before the daemon sees it, as with `EFAULT`, passes as it did in 4f320e9 (`hidden_rollback_after_fallocate_truncates_file`).
Without `CAP_SYS_ADMIN` the interval lasts until the next probe. The first fix alone still applies if the daemon dies or a write fails before the flag is cleared,
and after a write with `O_RDWR | O_DIRECT` before Linux 6.6 (all reasoned).

**Cost (reasoned).** One read of `/proc` per `fallocate`. While a hidden caller allocates a file or writes it through the page cache, one call of the supervisor and one probe per 0.1 s.

# A hidden caller's `ftruncate` succeeded without effect

**Found by** an independent test of the fixes of pages and sizes.

**How it showed.** After `fallocate` and another mount's unsaved append or truncation, `ftruncate` to the preallocated size returned 0, and that earlier change survived in 6 of 6 files.

**Cause.** The daemon cannot tell this request from the [rollback of an asynchronous write](bug-failed-async-write.md), and accepts it without a change if the file has that size.
It compared the committed size, which lacked the other mount's buffered change.

**Fix.** It recalls the other writers first. Test: `mount/hidden_ftruncate_after_fallocate_has_no_effect`.

**Open.** The call then fails with `EIO` (`mount/hidden_ftruncate_after_fallocate_is_refused`). If the other mount is paused past its lease, the call still succeeds without a commit, so it does not
fence that mount (`mount/hidden_ftruncate_does_not_fence_paused_writer`). Making the kernel reload the attributes after `fallocate`, so that it sends its probe again, was not tried.

**Cost (reasoned).** One recall for each such request.

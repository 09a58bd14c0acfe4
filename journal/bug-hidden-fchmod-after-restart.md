# A hidden fchmod dropped the set-group-ID bit after a restart of the daemon

**Since.** The inference about hidden callers was [removed](hidden-callers.md) in version 4, with the tests that asserted it. By default
they are refused.

- Found by: an independent test of the clients. 4f320e9 keeps the bit.
- Symptom: `fchmod(02770)` on a descriptor from before the restart succeeds and stores 0770, if the inode's group is a supplementary group of the caller.
  With `--idmap`, the owner's `fchmod` and `fchown` were seen once to fail with `EPERM`.
- Cause (by reading): the bit in the request proves membership of the group in the kernel's copy of the inode. A new daemon does not know that copy until it has replied with attributes.
- Rejected, not tried: assuming the current group. After another mount's `chgrp`, that would give the caller a set-group-ID file of a group that it is not in.
- Fix: for a hidden caller's mutation, the supervisor reads each copy that the daemon does not know, with `AT_STATX_DONT_SYNC`.
  It opens the root with `O_PATH`, because an access check would refresh that copy. The case with `--idmap` uses the same code, and was not rerun.
- Open: without `CAP_DAC_READ_SEARCH` the supervisor reaches only the root and open regular files, so another directory still loses the bit: `mount/hidden_fchmod_drops_setgid_without_capability` is expected to fail.
- Tests: `mount/hidden_fchmod_drops_setgid_after_restart`; `mount/hidden_fchmod_gains_setgid_after_restart` guards against the rejected fix.
- Cost (reasoned): one or two calls of the supervisor per such mutation, until the kernel fetches the inode's attributes.
- The same cause made `mkdir`, `unlink` and others fail with `EACCES` for a member of a supplementary group, as a later independent test found: `mount/hidden_group_member_is_denied_after_restart`.

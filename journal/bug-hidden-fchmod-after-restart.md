# A hidden fchmod drops the set-group-ID bit after a restart of the daemon (open)

- Found by: an independent test of the clients. 4f320e9 keeps the bit.
- Symptom: `fchmod(02770)` on a descriptor from before the restart succeeds and stores 0770, if the inode's group is a supplementary group of the caller.
  With `--idmap`, the owner's `fchmod` and `fchown` were seen once to fail with `EPERM`.
- Cause (by reading): the bit in the request proves membership of the group in the kernel's copy of the inode. A new daemon does not know that copy until it has replied with attributes.
- Rejected, not tried: assuming the current group. After another mount's `chgrp`, that would give the caller a set-group-ID file of a group that it is not in.
  A fix needs the kernel's copy, which the supervisor could read. That was not attempted.
- Test: `mount/hidden_fchmod_drops_setgid_after_restart`, expected to fail.

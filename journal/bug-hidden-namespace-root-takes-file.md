# A hidden root of a user namespace took a file of the real root

**Since.** The inference about hidden callers was [removed](hidden-callers.md) in version 4, with the tests that asserted it. By default
they are refused.

- Found by: an independent test of the fixes to names and permissions.
- Symptom: a container had a directory or a write-only file open, and another mount gave it to user 0. The container's `fchown` took it back.
- Cause: the kernel granted `CAP_CHOWN` against its outdated copy of the owner, and the daemon exempted the inode from the shards' check.
  [An earlier fix](bug-hidden-root-refused.md) added that for the caller's own files. 4f320e9 already did it for those of the container's other users.
- Fix: for the SETATTR of a hidden user other than 0, an inferred capability counts only while the inode has the user and group that the kernel was given.
- Test: `mount/hidden_namespace_root_takes_foreign_file`.
- Cost (reasoned): one read of the permissions for such a call. It gets `EPERM` if another mount has changed the owner, even to a mapped one.
- Open: hidden user 0 keeps the exemption, also in a namespace that maps it, and so does every hidden caller with `--idmap`, where a former owner's `fchmod` succeeded.
  `mount/hidden_host_root_takes_unmapped_file` is expected to fail.
- Failed attempt (ac4416a, undone): any hidden caller's capability counted only for the IDs of the kernel's copy, and those that the call assigns. The real root's request is the same, so it was refused too.
  Independent tests saw `tar -x` fail with `--idmap`, and lasting `ESTALE` from `chmod` of a bind-mounted file or of the mount point, without a fault.
  `mount/hidden_root_tar_fails_after_chown` and `mount/hidden_root_cannot_chmod_idle_inode` guard against that.

# A hidden root of a user namespace took a file of the real root

- Found by: an independent test of the fixes to names and permissions.
- Symptom: a container had a directory or a write-only file open, and another mount gave it to user 0. The container's `fchown` took it back.
- Cause: the kernel granted `CAP_CHOWN` against its outdated copy of the owner, and the daemon exempted the inode from the shards' check.
  [An earlier fix](bug-hidden-root-refused.md) added that for the caller's own files. 4f320e9 already did it for those of the container's other users.
- Fix: for the SETATTR of a hidden user other than 0, an inferred capability counts only while the inode has the user and group that the kernel was given.
- Test: `mount/hidden_namespace_root_takes_foreign_file`.
- Cost (reasoned): one read of the permissions for such a call. It gets `EPERM` if another mount has changed the owner, even to a mapped one.
- Second fix: hidden user 0 had kept the exemption, also in a namespace that maps it, and so had every hidden caller with `--idmap`. There a former owner's `fchmod` succeeded (measured).
  Now the capability of any hidden caller counts only for IDs that the kernel has found mapped: those of its copy, and those that the call assigns.
  So two containers can still run the same `chown`. A refused call by path is repeated through `ESTALE`, now also with `--idmap`.
- Its tests: `mount/hidden_host_root_takes_unmapped_file`, `TestPermissionsOfHiddenCallers`.
- Its cost (measured): the real root, if hidden, gets `EPERM` for an open inode that another mount has given to other IDs, until an `fstat`. Its request
  equals that of the namespace's root, and the kernel repeats no call on a descriptor, so one of the two must get the wrong answer.
- Open: an independent test of the second fix showed that cost in `tar -x` on a mount with `--idmap`, which 4f320e9 completes (`mount/hidden_root_tar_fails_after_chown`).
  The fix stays, because a reported error is less harmful than a former owner's silent access to another user's file.

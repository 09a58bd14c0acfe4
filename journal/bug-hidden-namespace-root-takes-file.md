# A hidden root of a user namespace took a file of the real root

- Found by: an independent test of the fixes to names and permissions.
- Symptom: a container had a directory or a write-only file open, and another mount gave it to user 0. The container's `fchown` took it back.
- Cause: the kernel granted `CAP_CHOWN` against its outdated copy of the owner, and the daemon exempted the inode from the shards' check.
  [An earlier fix](bug-hidden-root-refused.md) added that for the caller's own files. 4f320e9 already did it for those of the container's other users.
- Fix: for the SETATTR of a hidden user other than 0, an inferred capability counts only while the inode has the user and group that the kernel was given.
- Test: `mount/hidden_namespace_root_takes_foreign_file`.
- Cost (reasoned): one read of the permissions for such a call. It gets `EPERM` if another mount has changed the owner, even to a mapped one.
- Left open (by reading): hidden user 0 keeps the exemption, also in a namespace that maps it. So does a hidden caller with `--idmap`, whose user is unknown.

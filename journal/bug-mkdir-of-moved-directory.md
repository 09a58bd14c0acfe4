# `mkdir` of a moved directory failed with ESTALE

**Since.** Version 4 [refuses](hidden-callers.md) hidden callers and mounts without capabilities by default, and their scripts named here
were deleted.

- Found by: an independent test of histories.
- Symptom: after another mount had moved an open directory, `mkdir` of its new path gave `ESTALE` instead of `EEXIST` in 8 of about 600 calls, beside unrelated renames. 4f320e9 did not.
- Cause: the [fix for moved directories](bug-moved-directory.md) lets the kernel try to move the node, and counts on a retry if that fails.
  `do_mkdirat` returns an error of `filename_create` without one, as do `mknod`, `symlink` and `link`.
- Failed attempt (49e2244, undone): these calls moved a node only if the directory's lock was not held exclusively, and otherwise got a single-use node.
  That ended the errors, but an independent test found that it evicted the old entry, and so detached the mounts below it.
- Failed attempt (8b80b9b, undone): the same without the eviction. Another independent test found that a busy directory gave such a node to inner components too.
  A create below a nested mount then landed in the volume.
- Fix: the caller's kernel stack tells the lookup of the new name from a path walk and from a revalidation. The daemon answers that lookup
  with `EEXIST` and no node, so the kernel moves and evicts nothing.
- Rejected by reasoning: comparing the name with the last component in the caller's memory. An inner component or a symbolic link can have the same name.
- Tests: `mount/mkdir_of_moved_directory_is_stale`, which had 8 errors in 639 calls. `mkdir_of_moved_directory_detaches_mount` and
  `create_below_moved_directory_bypasses_mount` fail with the attempts.
- Cost (reasoned): one read in `/proc` per lookup of a moved directory.
- Cost, shown by an independent test: such a `mkdir` does not move the node. If the old path is looked up before another lookup of the new one, the mounts below it
  are detached, as without the `mkdir` and as in 4f320e9 (`mount/failed_mkdir_leaves_mount_at_old_path`). That was [fixed later](directories-in-use.md) for directories in use.
- Left open: only a daemon with `CAP_SYS_ADMIN` in the initial user namespace can read the stack (`mount/mkdir_of_moved_directory_is_stale_in_user_namespace`).
  The stack was checked on Linux 7.3; a kernel with other frames behaves as before.

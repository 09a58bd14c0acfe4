# `mkdir` of a moved directory fails with ESTALE (open)

- Found by: an independent test of histories.
- Symptom: after another mount had moved an open directory, `mkdir` of its new path gave `ESTALE` instead of `EEXIST` in 8 of about 600 calls, beside unrelated renames. 4f320e9 did not.
- Cause: the [fix for moved directories](bug-moved-directory.md) lets the kernel try to move the node, and counts on a retry if that fails.
  `do_mkdirat` returns an error of `filename_create` without one, as do `mknod`, `symlink` and `link`.
- Failed attempt (49e2244, undone): these calls moved a node only if the directory's lock was not held exclusively, and otherwise got a single-use node.
  That ended the errors, but an independent test found that it evicted the old entry, and so detached the mounts below it.
- Failed attempt (8b80b9b, undone): the same without the eviction. Another independent test found that a busy directory gave such a node to inner components too.
  A create below a nested mount then landed in the volume.
- Not tried: applying the rule only to the last component, read from the caller's memory.
- Tests: `mount/mkdir_of_moved_directory_is_stale`, expected to fail. `mkdir_of_moved_directory_detaches_mount` and `create_below_moved_directory_bypasses_mount` fail with the attempts.
  Without them, the latter still [fails now and then](bug-creates-split-moved-directory.md).

# `mkdir` of a moved directory failed with ESTALE

- Found by: an independent test of histories.
- Symptom: after another mount had moved an open directory, `mkdir` of its new path gave `ESTALE` instead of `EEXIST` in 8 of about 600 calls, beside unrelated renames. 4f320e9 did not.
- Cause: the [fix for moved directories](bug-moved-directory.md) lets the kernel try to move the node, and counts on a retry if that fails.
  `do_mkdirat` returns an error of `filename_create` without one, as do `mknod`, `symlink` and `link`.
- Fix: these calls move a node only if the directory's lock is not held exclusively, as hidden callers already did. Otherwise they get a single-use node.
- New bug of the first fix, found by an independent test: it evicted the old entry first, which detached the mounts below it (`mount/mkdir_of_moved_directory_detaches_mount`).
  By reading, a hidden caller's `mkdir` still does, because it cannot be told from a rename.
- Test: `mount/mkdir_of_moved_directory_is_stale` (failed 5 of 5 runs before). The other calls have none.
- Cost (reasoned): one probe of the lock for each moved directory in the path of such a call.

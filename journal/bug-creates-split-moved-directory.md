# Creates in its new parent give a moved directory a second node (open)

- Found by: an independent test of the fixes for renames.
- Symptom: `getcwd` in the moved directory fails with `ENOENT`, and opening it with `ESTALE` while it is locked. 4f320e9 granted a second `flock` instead.
  In 4 of 55 runs, most on a loaded machine, the script for a create below a nested mount failed too; the same cause is inferred.
- Cause (by reading): `probeEntry` times out behind the creates, so the [move](bug-moved-directory.md) is never confirmed, and a later lookup gets a second node.
- No fix was attempted.
- Tests: `mount/creates_split_moved_directory` and `mount/create_below_moved_directory_bypasses_mount`. Both are races, and expected to fail.

# A rename failed with ENOTEMPTY because the kernel had a directory below itself

- Found by: repeated runs of `TestRacingCallsByPath` and `TestOpposingMovesOfInvisibleCallers`: once on Linux 6.1, and in 1 of 82 runs of their moves on 7.3.
- Symptom: while other mounts moved directories into each other, a rename whose two names led to one directory failed with `ENOTEMPTY`, without effect.
- Cause: no notification moves a node, so the kernel kept a directory below its former child, with a second node of that child below it.
  `do_renameat2` refuses a target that is an ancestor of the source in its own tree, and sends no request. The racing failures were not traced;
  the test below shows this state without a race.
- Fix: a lookup that may serve a rename gets a single-use node if the kernel has another node of that directory below the name.
- New bug of that fix, found by an independent test: the node of a replaced directory keeps its position, so plain lookups of its name detached later mounts.
  The node at the name must now be of the same directory (`mount/hidden_lookup_replaces_promoted_directory`).
- Rejected, by reasoning: `ESTALE`, because the kernel's one retry is often spent in these races.
- Test: `testDirectoryBelowItself`, for visible and hidden callers.
- Cost (reasoned): that name loses its entry in the kernel, which detaches mounts below it.
- Left open (by reading): a rename between two *different* directories meets the same check, if it uses a descriptor or working directory whose new path
  this mount has not looked up. That is the [outdated position](bug-moved-directory.md#what-no-daemon-can-fix) that `getcwd` shows.

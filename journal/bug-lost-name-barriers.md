# A hidden caller's exclusive create detached a nested mount

**Since.** The inference about hidden callers was [removed](hidden-callers.md) in version 4, with the tests that asserted it. By default
they are refused.

- Found by: an independent test of the [fix of racing renames](bug-rename-winners.md), which caused it.
- Symptom: after a restart of the daemon, `open(O_EXCL)` of a hard-linked file removed the bind mount on it. So did `mkdir` of a directory that
  another mount had moved, and, without a restart, `O_EXCL` after another mount had removed the second link.
- Cause: such a lookup looks like that of a rename's target. It gets a second node unless the daemon can prove that no rename holds the inode under
  another name. That proof was kept for one name across a restart, for eight names of a node, and for 131,072 nodes.
- Fix: each name's proof, its *barrier*, is in the supervisor's table until the kernel forgets the node. Replies with the same ctime share one
  sequence, so lookups of other links leave it valid. After a change of ctime, the other listed links are checked in the background.
  A barrier's sequence is now read before the lookup; by reading, a later one could cover a source that was served in between.
- Tests: `mount/hidden_caller_detaches_mount_on_hard_link`, also with `--many-links`, `--removed-link` and `--moved`; all four failed before. `TestBarriersLastAsLongAsTheirNode`.
- Cost (reasoned): about 150 bytes for each inode in the kernel, and up to seven lookups in the background when a changed hard-linked file is looked up.
- Left open (by reading): a hard-linked file changes while the daemon has only the hash of the mounted name, another link is looked up, and that
  link then becomes unknown too, or is removed. That takes two restarts, or over eight links in use. The requests are then those of a rename
  that has lost a race, and the inode's own node would give it two winners.

# A directory that another mount moved had two kernel nodes, or a dead one

- Found by: independent tests of leases, of the mount and of real programs.
- Symptom: two holders of one directory's `flock`, a `..` that stayed at the old parent, a missed change of the same mount, a detached
  unrelated mount, and a live directory that listed as empty after a racing `rmdir`.
- Cause: a directory in use got a second node under its new parent. The eviction of the old entry removed whatever the old name held by then.
  `vfs_rmdir` and `vfs_rename` mark the node that they have looked up as dead, whichever directory the request removes.
- Fix: the reply has the directory's own node, which `d_splice_alias` moves. A second node is only the fallback; a change through it revokes the
  other node's entry, and it is not opened while the directory is locked. `rmdir` and `rename` fail with `ESTALE`, which the kernel retries,
  if their target is no longer the live directory that the kernel has looked up.
- Tests: `leases/moved_directory_*`, `leases/rmdir_race_hides_live_directory`, `mount/moved_directory_has_two_lock_holders`, `TestNodeIdentity`.
- Failed attempt: without a limit per caller, two moves in one path walk could fail, and one open of `TestRacingCallsByPath` got `ESTALE` (cause inferred).
  A thread now starts no move until its previous one is confirmed.
- Same area: a `--subdir` root that was moved below its former child gave `EIO` there, and now gets a second node.
- Cost (reasoned): the first lookup of a moved directory can take 200 ms. A call that loses two races in a row fails with `ESTALE`, without effect.

## What no daemon can fix

- `getcwd` (fs/d_path.c) and `follow_dotdot` send no request, and no notification moves an entry. They keep the old path until a process looks up
  the new one. The supervisor [now makes that lookup](directories-in-use.md), which shortens the interval but cannot remove it.
- `__d_unalias` only tries the rename lock and the old parent's lock. While local renames keep the former busy, a directory in use gets
  `ESTALE` or a second node. `fuse_dir_operations` has no `flock`, so two descriptors that were both opened before the first lock, or
  whose holder `/proc/locks` hides, can each lock their node.

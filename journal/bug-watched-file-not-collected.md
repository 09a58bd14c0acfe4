# An inotify watch or a restart kept unlinked inodes

- Found by: an independent test of [the retention of nodes in use](bug-path-descriptor-collected.md).
- Symptom: files that another mount had unlinked stayed until their watcher exited. An unused FIFO stayed after a restart of the daemon.
- Cause: a watch holds the kernel's inode without an entry, and `dentry_unlink_inode` ends it only at a link count of 0, which the kernel had not learned.
  The FIFO's retention was inherited, but its node was never pruned.
- Fix: the supervisor reloads the attributes of a candidate that is not open and survives its eviction, and it is evicted again. Pruning precedes the check of the node's type.
- Tests: `mount/watched_file_is_never_collected`, `mount/unlinked_fifo_stays_after_restart`.
- Cost (reasoned): one GETATTR in each round for each unlinked file that is held but not open, and up to 1 s of delay for each page of candidates.
- Not a bug: an overlay keeps a deleted lower file that it has cached (`--overlay`). It does so on tmpfs too (measured).
- Left open (by reading): a supervisor that cannot open by handle cannot reach such a node, so there a watch still keeps its file.

# Collection removed an unlinked file that only an O_PATH descriptor held

- Found by: an independent test of the mount.
- Symptom: `fstat` failed with `ESTALE` 10 to 15 s after the unlink.
- Cause: `do_dentry_open` sends no request for `O_PATH`, so the daemon could not tell such a node from one that the kernel merely caches.
- Fix: each mount fetches the candidates of a collection round before it reports. It evicts those that its kernel has, by `FUSE_NOTIFY_PRUNE`
  or else by name, and retains the nodes that remain until their FORGET.
- Tests: `mount/unlinked_path_descriptor_becomes_stale`, `TestOnlyUsedNodesOutliveTheirUnlink` on Linux 7.3 and 6.1, `TestCollectionWaitsForTheInspectionOfEveryCandidate`.
- Failed attempt: retaining directories too. On 6.1 a directory that nothing used was never collected. The inferred cause is an entry of an absent name, which
  holds its parent after that has lost its own name. Any process in a removed directory creates such entries, and the daemon does not know them.
- Cost (reasoned): a few bytes to every mount for each unlinked inode, and one more call per mount and round. The leader sends each page to a node once.
  Without pruning, a page can delay a round by 1 s.
- Left open: a removed directory that is not open still gives `ESTALE` after its collection. So does a file whose names the daemon has lost, on a kernel without pruning.
  Reopening the file fails with `ESTALE` from 2 s after its last lookup until the first round after its unlink.

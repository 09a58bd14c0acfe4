# A busy mount gave a moved directory a second node

- Found by: an independent test of the mount. It was listed as a limit of Linux, with one fix untried.
- Symptom: another mount moved a directory to a new parent while this one kept renaming. The new path bypassed nested mounts, and `flock` had two holders.
- Cause: only a lookup moved the kernel's entry, and `__d_unalias` does not wait for the rename lock.
- Invariant: the move of an entry in use waits for the lock that it needs.
- Fix: the supervisor calls `rename`, which queues for that lock. The daemon answers its lookups with the old state, without timeouts, and its `RENAME` without
  a shard. The call has `RENAME_WHITEOUT`, which no daemon executes, so it cannot change the volume after a restart or a takeover either.
  A program's lookup holds the lock of the new parent, and so cannot wait for that. It fails with `ESTALE`, and the kernel's retry waits in the parent's `GETATTR`.
- Tests: `mount/busy_mount_splits_moved_directory`, which was a limit; `TestMovedNames/busy_rename_lock`, with a held lock and a nested mount.
- Cost: the first lookup waits for the renames that are queued, at most 10 s instead of 0.2 s, and spends the kernel's retry. No request goes to a shard for the move.
- Left open: a second node remains the fallback after 10 s, for a mount point, without file handles or kernel stacks, for a thread that may have spent its retry, and for a lookup
  that may hold the rename lock itself (`mount/busy_mount_splits_moved_directory_of_hidden_caller`). By reading, also if the first local rename in 2 s begins just during the lookup.

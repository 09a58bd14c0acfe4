# A busy mount gives a moved directory a second node

- Found by: an independent test of the mount. It is open: `mount/busy_mount_splits_moved_directory` is expected to fail.
- Symptom: another mount moves a directory to a new parent while this one keeps renaming. The new path bypasses nested mounts, and `flock` has two holders.
- Cause: only a lookup moves the kernel's entry, and `__d_unalias` does not wait for the rename lock.

## The attempt that was undone

The supervisor called `rename`, which queues for that lock. The daemon answered its lookups with the old state, and its `RENAME` without a shard.
A program's lookup failed with `ESTALE`, and the kernel's retry waited in the parent's `GETATTR` for up to 10 s. The script passed, but plain use broke:

| Failure | Cause | Repair |
|---|---|---|
| `ESTALE` on a path through two moved directories | The first had [spent the retry](bug-spent-retry.md) | The wait covered the rest of the path; the script passed |
| A thread was protected once a minute | The same record | It ended with its call; the script passed |
| A directory that moved away and back lost its nested mount | [An outdated path](bug-outdated-walk.md) | The target was checked under the lock; the script passed |
| `ESTALE` after 11 s in two loaded runs of `make test-upgrade`, one without a fault | Inferred: the wait timed out, and the retry then tried a move | None. Why the rename took over 10 s is not known |

The last row is a stall and a false error in plain use, and the old bug needs nested mounts or a lock on a directory. So the mechanism was deleted.
[The patch](supervisor-rename.patch) restores it with the three repairs, and applies to the commit that added this patch. A next attempt must explain that stall, and keep a spent retry from `JoinMove`.

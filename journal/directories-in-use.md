# Directories in use follow other mounts' renames

## Problem

`getcwd` and `..` send no request, and no FUSE notification moves an entry. After a deployment by directory swap, a process kept the path of
another directory for as long as nobody looked up its new one, and then got `ENOENT`. A lookup of the old name detached the mounts below it
(`programs/getcwd_names_other_directory_after_swap`, `mount/failed_mkdir_leaves_mount_at_old_path`). Only a lookup of the new name moves the
entry, through `d_splice_alias`, so the supervisor has to make one.

The first plan was to lease every directory that the kernel holds, and to acknowledge a recall only after that lookup.

## Options

All but the last were rejected by reading the code, without a prototype.

| Option | Why not |
|---|---|
| Move the entry before the acknowledgement | Every read of the new name waits for the release, and so for this acknowledgement. The inode does not store its name, so a watch cannot return it |
| Send the new name with the recall | A directory and its parent are often in different shards. The recall then belongs to a prepare, and the outcome is decided only after the acknowledgement. The leader's early recall also precedes the commit. An aborted rename would give `getcwd` a path that never existed |
| A second commit after the rename, whose recall waits for the move | Exact, but it doubles the time of every rename of a directory |
| Lease every directory that the kernel holds | The kernel holds all that it has ever seen: the daemon tracks 131,072, and a client may have 32,768 subleases. A write that ends a subtree's lease, and every failover, would make each mount renew all of them |
| Broadcast directory renames to all mounts | One message per mount and rename, and a failover loses them. Each mount that only caches the directory would follow it |
| Find the directories in use through the kernel | `FUSE_NOTIFY_PRUNE` cannot evict a directory with cached children, Linux 6.1 lacks it, and a plain invalidation causes the damage |
| Answer a lookup of the old name late | `lookup_fast` already holds the entry, and invalidates it wherever it is by then. Only `EINTR` and `ENOMEM` spare it, and both reach the program |
| **Watch the directories in use, and stop path walks at the parent** | Chosen |

## Design

- A scan lists the working directories in `/proc`, adds the open directories, and then their ancestors. Only those get a watch, which is a lease on the
  inode despite any cool-down. New entries do not change that key, so saves in a watched directory recall nothing.
- A scan runs only after a recall, an expired lease, a restart, or a lookup that got no lease. Pauses hold scans to 0.5% of a processor, or 5% while recalls keep arriving.
  A waiting path walk ends the pause.
- Before the mount acknowledges the recall of a directory that the last scan found, or that has been looked up since, it revokes the attributes of its parent and grants them no timeout.
  `may_lookup` then sends a `GETATTR` before it has taken the entry or a lock, and that request waits for the move, for at most 1 s.
- A `GETATTR` can also come from the holder of the directory's lock, which the notification and the supervisor's lookup need. So it waits beyond 100 ms
  only if its caller is known not to hold that lock. A lookup of the supervisor that is blocked twice, 100 ms apart, ends the barrier and stays queued for the lock.
- A lookup that overlaps the rename still invalidates the entry. The daemon sees that the name has changed, and has the new path looked up again, which repairs `getcwd`.
- The supervisor's lookup fails instead of evicting a directory or giving it a second node, and is repeated with a backoff of up to 10 s.

Move prediction and the check of `mkdir`'s kernel stack stay. Programs' own lookups still move the directories that are not in use, and those
whose lease was not held.

## What failed

- The first barrier held every `GETATTR` for up to 1 s. A `symlink` in the parent then waited under the directory's lock for the check, the check for the
  release, and the release for the notification that needs that lock. In 1 of 12 renames, both calls took 1.1 s. With the test of the lock, the slowest of 24 took 294 ms.
- After 21 moves back and forth beside saves, 1 of 3 test runs kept the wrong path. The cause is inferred: a slow lookup moved the entry to a name
  that was outdated by then, after the check had found the old position right. With a delay of 700 ms added to moving lookups, a rename and its reversal
  left the wrong path in 2 of 4 runs. Every reply that changes a position now causes another check, and 0 of 4 did.

## Measurements

A dev cluster with 4 shards and the default round trips, on a shared machine of 32 cores at a load average of about 170, so the times are only a guide.
East renames west's working directory 8 times. One run each. A writer creates a file in the old parent and renames it.

| Rename | Writers in west | `getcwd` is right after, p50 / max | Save and rename, p50 / max | The same before this change |
|---|---|---|---|---|
| Within one parent | 0 | 37 / 268 ms | | |
| Between parents | 0 | 122 / 277 ms | | |
| Within one parent | 3 | 187 / 283 ms | 257 / 516 ms | 281 / 483 ms |
| Between parents | 3 | 843 ms / over 3 s | 249 / 858 ms | 271 / 581 ms |

Before the change, `getcwd` never became right. A scan of 785 processes takes 10 ms of processor time (`BenchmarkListWorkingDirectories`), most of it in the kernel.

## What remains

- `getcwd` and `..` lag behind the return of the rename, because `d_path` and `follow_dotdot` ask nobody.
- Mounts below the directory are still detached by a lookup that overlaps the rename, or that precedes the move while this mount has no lease.
  A mount point alone does not count as a use: finding it would take a read of `mountinfo` for each mount namespace.
- Between parents, `__d_unalias` only tries the rename lock and the old parent's lock, and a mutex with waiters is never free. The daemon cannot make
  it free, since the waiters have sent no request. So a program's lookup on a busy mount still gets a second node, with a `flock` of its own
  (`mount/busy_mount_splits_moved_directory`). Refusing to open that node while the first is open would fail every listing, for a lock that
  [is local to one mount anyway](bug-directory-flock.md).

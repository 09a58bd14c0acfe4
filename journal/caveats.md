# The evidence for each documented caveat

A *proof* is an argument, from source or from two equal histories, that no daemon or protocol removes the caveat. An *attempt* was built and run; where it *works*, a fix exists and was not adopted.
**Neither** means that a fix may exist: it was rejected only by reasoning, or not considered. The table was compiled by reading those files; their arguments were not checked again.

## [Where the promises stop](../docs/semantics.md#where-the-promises-stop)

| Caveat | Evidence | File |
|---|---|---|
| A second loss stops shards | Proof | [below](#short-proofs) |
| Data is lost with all three nodes of a group that is not colocated | Attempt. Storing nothing on nodes without a shard would remove it, and was rejected by reasoning. | [placement](bug-one-node-per-shard.md), [acknowledgement](bug-shardless-pair-acknowledges.md) |
| An old copy of a disk waits, or passes for a restart | Proof | [lost disks](lost-disks.md), [statements](stronger-statements.md) |
| A shell's redirection hides a loss | Attempt: it works, at a commit per `write` | [redirection](bug-shell-redirection.md) |
| `syncfs` and `sync` save nothing | Proof for 6.1 and 6.12, and two attempts. `fuseblk` works on 7.3. | [syncfs](syncfs.md), [limits](kernel-limits.md) |
| An unsynced write may be invisible elsewhere | Attempt: it works for `write`, and not for mapped stores | [attempts](caveat-attempts.md) |
| Cached pages miss a save without a lease, or behind a locked page | Proof for the locked page, which is a cycle of waits, and [below](#short-proofs) for a mount that does not run. An attempt only shortened the 0.5 s after a new lease. | [older descriptor](bug-older-descriptor.md), [attempts](caveat-attempts.md) |
| A read that overlaps a write mixes data | Attempt | [statements](stronger-statements.md) |
| ctime precedes visibility by a round trip | Attempt | [change times](bug-change-times.md) |
| A commit raises a ctime that was shown | Attempt | [shown ctime](bug-shown-change-time.md) |
| A read that overlaps a truncation ends at a page boundary | Proof for cached reads only: `filemap_read` holds no lock | [pages](kernel-page-limits.md) |
| A read that fails after a cached page ends early | Proof for cached reads; attempt with direct I/O | [failed fill](bug-failed-fill.md), [statements](stronger-statements.md) |
| A new owner is denied `fchmod` | Attempt: it works for write-only files. **Neither** for directories. | [new owner](bug-new-owner-descriptor.md), [attempts](caveat-attempts.md) |
| A listing is no snapshot | Not required | [below](#not-required) |
| A hidden caller's large append is split | Proof that its end is unknown. Keeping the lease was rejected by reasoning. | [split append](bug-split-append.md) |
| The offset after `O_APPEND` | Proof | [pages](kernel-page-limits.md) |
| A large append is split if its write lease expires | Attempt | [expired lease](bug-expired-lease-splits-append.md) |
| No `EDEADLK` | Not required | [below](#not-required) |
| A directory's `flock` is local | Proof | [flock](bug-directory-flock.md) |
| A second mapping is refused late | Proof | [lost locks](bug-limits-of-lost-locks.md) |
| A lost lock refuses all writes | Proof | [lost locks](bug-limits-of-lost-locks.md) |
| A file that is opened after that loss can be read | Attempt: it works, and stops every reader | [statements](stronger-statements.md) |
| A failed call may have taken effect | Proof | [below](#short-proofs) |
| An expired write lease can lose changes | Proof | [below](#short-proofs) |
| Calls wait for 10 s, and then fail | Attempt | [statements](stronger-statements.md) |
| A lookup fails with `ENOMEM` | Proof for an ended session. Fixed for one dead daemon. **Neither** for two: the lookup may be what kills them. | [lost locks](bug-limits-of-lost-locks.md), [queries](bug-dead-daemon-fails-queries.md) |
| Open unlinked files are collected after 40 s, or three sessions | Proof that some bound is needed; its value is a choice | [below](#short-proofs) |
| Descriptors with lost writes or locks keep failing | Promises 1 and 3 require it | [failed commits](failed-commits.md) |
| Mappings outlive both processes, or `umount -f` | Proof | [limits](kernel-limits.md), [supervisor](mount-supervisor.md) |
| Caches are served after a suspend or a hidden pause | Proof for pages. Timeouts of 0 would remove it for names and attributes, and were rejected by reasoning. | [limits](kernel-limits.md), [suspend](suspend.md) |
| Renames between directories wait for each other | Proof | [renames](bug-serialized-renames.md) |
| Writers of one file take turns | Attempt for plain writes. Proof for pinned leases. **Neither** for renames onto one name. | [many writers](bug-many-writers-of-one-file.md) |
| Space returns 40 s after a mount has left | Proof while opens are not logged, and an attempt with a shorter wait. Logging them was not attempted. | [departed mount](bug-departed-mount-delays-free-space.md) |

## [Mounting](../docs/guide/mounting.md)

Caveats that both pages state are above.

| Caveat | Evidence | File |
|---|---|---|
| A dead daemon's changes and direct reads fail with `ECONNABORTED`, and its listings with `EIO` | Attempt for changes. **Neither** for direct reads, for listings, and for an `fsync` or `close` without unsaved writes. | [queries](bug-dead-daemon-fails-queries.md), [attempts](caveat-attempts.md) |
| Calls fail with `ENOTCONN` after the supervisor's death | Attempt: it works, and the mount outlives its command | [attempts](caveat-attempts.md) |
| Calls hang after both processes are killed | Proof | [notification](bug-killed-in-notification.md) |
| An unmount commits for only 5 s, and `umount` waits on a cut-off mount | Attempt for the 5 s. Proof for `umount`. | [attempts](caveat-attempts.md), [below](#short-proofs) |
| A handled signal ends a hidden caller's wait after 35 s | Proof | [limits](kernel-limits.md) |
| Another mount's rename or removal detaches a nested mount | Proof: `d_invalidate` | [failover](invisible-failover.md) |
| A hidden caller detaches a mount on a file with many links | Attempt: it works for the limit of eight names, and not across a restart | [barriers](bug-lost-name-barriers.md), [attempts](caveat-attempts.md) |
| Limits of open files, lock waits, requests and `telldir` positions | Not required for the first three. Attempt for positions: it works, without a bound on memory. | [below](#not-required), [attempts](caveat-attempts.md) |
| No `O_TMPFILE`, ACLs or `RENAME_WHITEOUT`; `SEEK_HOLE` in a mapped file | Not required | [below](#not-required) |
| `fallocate` reserves nothing | **Neither.** POSIX does require that of `posix_fallocate`. | none |
| A hidden caller's `RWF_APPEND` and `RWF_NOAPPEND` | Proof, and an attempt for the first | [flags](bug-write-flags.md) |
| `EOVERFLOW` in 32-bit programs | Attempt, and not required | [attempts](caveat-attempts.md), [below](#not-required) |
| `inotify` reports only local changes | Proof: no file of `fs/fuse` (6.12) calls `fsnotify` | none |
| Without `CAP_DAC_READ_SEARCH`, a watch keeps an unlinked file | Attempt | [watch](bug-watched-file-not-collected.md), [attempts](caveat-attempts.md) |
| `ESTALE` after two lost races | Attempts narrowed it. Linux retries once, but the mount spends that retry itself, to keep one page cache per file. Opening through a second node was not tried. | [two races](bug-hidden-open-loses-two-races.md) |
| Without `CAP_SYS_ADMIN`, `mkdir` of a moved directory can get `ESTALE` | Two attempts, both undone | [mkdir](bug-mkdir-of-moved-directory.md) |
| A hidden caller's groups and capabilities are unknown | Proof | [limits](kernel-limits.md), [permissions](bug-hidden-caller-permissions.md) |
| Its `fchmod` clears the set-group-ID bit after a restart | An attempt narrowed it to mounts without `CAP_DAC_READ_SEARCH` | [restart](bug-hidden-fchmod-after-restart.md) |
| A hidden user 0 keeps its capabilities for a file outside its namespace | Attempt. Its request equals that of the real root, which was then refused too. | [namespace root](bug-hidden-namespace-root-takes-file.md) |
| Its `chown` to the user and group -1 keeps the set-ID bits | Attempt | [differences](bug-hidden-root-attribute-differences.md) |
| A stall after a reply extends its timeout | Proof unless timeouts are 0 | [late replies](late-replies.md), [limits](kernel-limits.md) |
| `getcwd` gives an old path | Proof | [moved directory](bug-moved-directory.md) |
| A moved directory gets a second inode | Attempt. **Neither** for a busy new parent, with a hidden caller or without `CAP_DAC_READ_SEARCH`. | [limits](kernel-limits.md), [creates](bug-creates-split-moved-directory.md) |
| A hidden caller's `O_PATH` descriptor is stale | Attempt | [limits](kernel-limits.md) |
| Zeros after a stall | Proof for a reader's. Attempt for an appender's: it works, with an unbounded wait. | [pages](kernel-page-limits.md), [attempts](caveat-attempts.md) |
| `EINTR` beside `fallocate` and a truncation | Proof | [pages](kernel-page-limits.md) |
| Zeros on a mount that its supervisor cannot reach | Proof: only a system call on the inode lowers its size | [unreachable inode](bug-unreachable-inode.md) |
| A late write-back before Linux 6.16 | Proof and attempt | [write-back](bug-late-write-back.md) |
| A direct read into a mapping fails or is lost | Proof and attempts | [read into mapping](bug-read-into-mapping.md) |
| A hidden caller's `ftruncate` fails with `EIO` | An attempt narrowed it | [ftruncate](bug-ftruncate-without-effect.md) |
| A hidden caller's failed asynchronous write truncates | Attempt | [asynchronous write](bug-failed-async-write.md) |
| A hidden caller's stalled append is split before Linux 6.6 | Proof that its end is unknown | [split append](bug-split-append.md) |
| A store beside a write is lost after a stall, before Linux 6.6 | An attempt narrowed it | [cached write](bug-store-after-cached-write.md) |
| Old permissions without `CAP_DAC_READ_SEARCH` | An attempt narrowed it | [reload](bug-reload-without-file-handles.md) |
| `ESTALE` for a removed inode that nothing has open | Attempts | [path descriptor](bug-path-descriptor-collected.md), [attempts](caveat-attempts.md) |

## Short proofs

- **A second loss.** One replica cannot tell two dead peers from two that are cut off and still commit. Serving would break promises 2 and 4.
- **A mount that does not run.** A save cannot tell a mount without a lease from a dead one. Waiting for it would break promise 5.
- **An unknown outcome.** A client that is cut off sees the same whether its request or the reply was lost, and promise 3 requires an error in both cases.
- **An expired write lease.** Another mount must be able to change a silent holder's file. The holder's earlier changes would then undo that change, against promise 9.
  Applying them beneath it was [rejected by reasoning](write-leases.md), and cannot work for a published append.
- **Collection.** A mount that never reports cannot be told from a dead one. Without a bound, one dead mount would stop all collection.
- **`umount` of a cut-off mount.** It waits in a `newfstatat` of the root (traced), which promise 4 forbids answering from an expired lease.
  The request equals that of any `stat`. With `--no-canonicalize` it took 0.08 s.

## Not required

No promise asks for these, and the sources below allow the caveat. That is no proof: each could be built. POSIX was read in excerpts, and the Linux manual in version 6.03.

| Caveat | Source |
|---|---|
| A listing is no snapshot | POSIX leaves it unspecified whether `readdir` returns a file that was added or removed after `opendir`. |
| No `EDEADLK` | POSIX lists it among the errors with which `fcntl` may fail, not shall. |
| Limits of open files and locks | `open(2)` has `ENFILE` and `fcntl(2)` has `ENOLCK` for such limits. Requests beyond their limit only wait. |
| No `O_TMPFILE` or `RENAME_WHITEOUT` | `open(2)` and `rename(2)` call them specific to Linux. |
| No ACLs | No source was read. The mount refuses them with `ENOTSUP`. |
| `SEEK_HOLE` finds no hole | `lseek(2)` lets it always return the end of the file. |
| `EOVERFLOW` | POSIX has that error for a serial number that does not fit the caller's `struct stat`. |

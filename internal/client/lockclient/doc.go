// Package lockclient is the client side of file locks: arbitration among local
// processes, lazy unlock, and reclaim after a lost session.
// docs/design/sessions-and-locks.md is the overview.
//
// N below is the round trip to the nearest other region.
//
// # Cost and order
//
// Call (cost):
//
//   - Lock of a delegated file or directory, also after another mount of the region: a request within the region, and that mount's
//     commit if it has unsaved changes.
//   - Any other lock that no mount has used for 1 s, also on a file just created: N.
//   - Unlock on a mount without unsaved changes; relock on the same mount within 1 s: no network.
//   - Unlock on a mount with unsaved changes, in any file: their commit.
//   - Unlock on a mount with pages that a shared mapping could have changed: a write-back of those files. If they are clean, that
//     takes about 0.2 ms, or 2 ms after 0.1 s without an unlock and once the mapped descriptor or a duplicate has been closed.
//   - Lock that another mount unlocked within 1 s; EAGAIN or F_GETLK against another mount: N, that mount's N, and delivery.
//
// Rules:
//
//   - Handover. An unlock, a downgrade, and a close of the lock's descriptor first write back the mount's dirty mapped pages and
//     commit its buffered changes, in all files. They fail if the lock, or a change of any file on the mount, was lost while the lock
//     was held. An unlock releases the lock all the same. Unlinking, renaming or replacing a locked file commits too, because the next
//     holder locks a new file. A close commits the changes of other files that preceded its start.
//   - Order. Requests are granted in order of arrival in the log. Each keeps one position, also while it waits for a process of its
//     own mount. A request that no holder blocks, such as a reader behind a waiting writer, yields for 1 s and then overtakes, also if
//     it is non-blocking. One whose owner has a lock on the file overtakes at once. A wait that a signal interrupts keeps its position
//     if it is repeated within 0.1 s.
//   - Non-blocking requests fail only while a process holds a conflicting lock. Only its mount knows that, so they wait for a silent
//     mount until its session ends. F_GETLK does the same, and locks nothing.
//   - Deadlocks are not detected: there is no EDEADLK. A signal interrupts the wait.
//
// # Lock tables
//
// The shard's log grants byte ranges to sessions, and each client arbitrates among its own processes. A client returns unused ranges
// after 1 s, or at once when another session waits or it has more than four ranges of the file, always after the handover's commit.
// The shard refuses a request for an inode that it does not store. The only user of a file's record locks is granted the whole file. A
// non-blocking request waits in the log until the holder returns the range or refuses it. Events between replicas and clients may be
// lost, so a waiter repeats its request every second, which repeats the recall.
//
// # Local grants
//
// A directory in which only its owner's region locks files is delegated to that region's replica, from its first lock on. Mounts there
// then lock its files under a write lease, without the log. A file belongs to the directory in which it was created.
//
// In any other directory a single file is delegated to the region that asks the log for its lock twice within 1 min, unless another
// region has asked in that time. The rules below then apply to that file alone, whoever owns it, and even if its directory is
// delegated later. This needs cluster version 4.
//
// Event (effect):
//
//   - A mount's first lock in a shard: It enrolls the session, which takes N.
//   - A lock is held for 250 ms: The mount reports it, and the replica logs a marker that keeps it reclaimable. It asks for claims of
//     such locks at a fixed rate. Before cluster version 5, the mount claims at once.
//   - Another mount locks or changes the file while it is held, or the replica asks: The mount claims the whole file in the log. Only
//     then does kivo locks list it; before, it lists the write lease. So it does if another of its own processes waits for an old lock.
//   - The file has not been locked for 1 s, or another mount wants it while it is unlocked: The mount does the handover's commit, and
//     returns the lease.
//   - Another region locks a file of the directory: The replica recalls those leases and yields. That lock takes up to three more
//     trips. The log grants all locks there until no other region has locked for 1 min.
//   - Mounts of the directory's own region lock through another replica, or before their failback: The same, for 1 s, and four times
//     longer after each refusal of the same request.
//   - A mount with a read-only certificate locks a file of the directory: It cannot enroll, so it counts as another region. Before
//     cluster version 4, its lock in the delegate's region waits for the next item's yield.
//   - No lock for 1 min: The replica yields.
//   - A mount dies or is cut off: The files that it had locked within the last second, without a claim, can be neither locked, nor
//     changed from its region, until its session ends, after up to 10 s. If another region asks for a lock in such a directory meanwhile, all first
//     locks there wait that long.
//   - The replica fails: Each enrolled mount claims its locks through another region and withdraws. Until all have, or their sessions
//     have ended, first locks in that replica's directories wait: about 3 s after a crash, and 10 s if the region is cut off. Changes
//     wait 3 s, as elsewhere.
//
// A lease with locks is never revoked, because only its holder knows whether a process has the lock. For the same reason the log
// refuses a request on an empty lock table of a delegated directory. The next session reclaims a lock without a claim or marker unless
// the log or the same replica has granted the file since, or its scope has had another delegate, whose grants are unknown.
// A shard has at most 4,096 delegated directories and 16,384 delegated files; the log serves the others.
// model/lock_delegation.pml checks the protocol, model/file_delegation.pml the choice of the scope, and model/lock_marker.pml the markers.
//
// # The end of a session
//
//  1. The client opens a new session, which is granted only once the old one is fenced. Nothing is resent under it. Dirty mapped pages
//     are discarded, and descriptors that lost buffered writes keep failing. If a shard has no quorum, a client without locks gets its
//     session 17 s after its last renewal, and uses each shard once that shard has fenced the old one. A client with locks waits for
//     the shard, or until they are released.
//  2. The client reclaims the locks of each owner, unless another mount has taken one of its ranges in a conflicting mode in between.
//     It reads and writes nothing until every reclaim is decided. After kivo evict it reclaims nothing. A waiter takes such a range
//     only when it next repeats its request, within 1 s, so one that is cut off too takes nothing.
package lockclient

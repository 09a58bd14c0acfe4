// Package writelease holds a client's write leases. A client changes a regular file only under
// one, and returns it once the changes are committed. docs/design/write-leases.md is the overview.
//
// # Pinned leases
//
// Mapped pages and a change of a mappable file's attributes pin the exclusive lease until they finish. After a recall, a new pin waits
// for the next lease. It shares the recalled one if the older pins outlast a timeout of up to 2 s, because they may be waiting for it.
// For the same reason, other calls use a pinned lease after its recall, and after a move to another replica until it expires.
//
// # Fences of pins
//
// The write-back of a mapped page would undo a change that committed after the page was filled. So the first pin of a lease commits a
// fence to the inode, which refuses the changes of earlier leases. That takes a round trip, except for a file that was created under
// the lease. The fence is removed when the lease ends. A mount whose buffered changes are refused takes a new lease, which recalls the
// pin, and sends them again with their old token, up to three times in all. It keeps that lease until the commit ends.
//
// # Cost
//
// Case (wait for the lease):
//
//   - The mount's region owns the file, created it, or was the last to change it: none across the WAN.
//   - Appenders in any regions, after each region's first append: none across the WAN.
//   - Another region owns the file or changed it last: one round trip to that region through the hub.
//   - A region's new name in a directory that another region owns, or its rmdir or chmod of that directory, unless the subtree is
//     shared: the same, unless it has added a name in the last 10 s.
//   - Another mount has unsaved changes: that mount's commit, as well.
//   - That mount is silent: up to 3 s.
//
// A write that has waited 6 s for the exclusive lease passes it on unused. It then commits before it returns, under an observe lease
// that it shares with the other such writes. So hundreds of writers of one file do not take a commit each in turn. A descriptor's truncation
// does the same if others wait behind it. Pins always take turns.
//
// # Expiry
//
// A lease lasts as long as the mount's read leases: under 3 s after its last renewal. A mount that is paused or cut off for longer, or
// whose node becomes slow, can lose it to another mount. Its buffered changes still commit if no other mount has committed a change of
// the file or stored to its pages, or if both mounts only appended. Otherwise they are lost, and fsync and close fail with EIO. A call
// that waits for its own commit, such as truncate or fallocate, repeats it under a new lease instead, and fails with EIO after 8
// attempts. A holder that keeps renewing is never revoked, however long its commit takes. After an expiry, new calls take a new lease,
// even if the old one is still pinned.
//
// # Reading unsaved appends
//
// The offset of an append is chosen at its commit. So a read beyond the committed size on the same mount commits the buffered appends
// first. After 4 such reads through one descriptor, appends wait until it has reached the end of the file, for at most 1 s. That
// number doubles each time, up to 64. A stat commits all buffered data of the file, because that commit sets ctime. Permission checks
// and seeks do not, unless the daemon cannot see their caller. It also waits for the commit of any change whose lease has expired,
// since another mount may have saved the file meanwhile.
//
// A file's only appender reads its appends without that commit, from cluster version 4 on.
//
// Step (rule):
//
//   - Upgrade: A read has waited, and at least four commits have landed at adjacent offsets over 2 s. The mount takes the exclusive
//     lease, and commits to the inode that it is the sole writer. That time doubles with each upgrade, up to 64 s.
//   - Prediction: From the next commit on, read returns buffered appends at the end of the previous one. stat and reads through the
//     page cache still commit them.
//   - Another mount's change of the content, or its pin: The shard blocks it, under whichever lease it was made. That recalls the sole
//     writer, which commits its appends and withdraws.
//   - The sole writer is cut off, paused or dead: Its reads wait for commits again once its lease has expired. Other mounts' changes
//     of that file wait until it returns or its session has ended, for about 10 s.
//   - Its appends are lost: Each descriptor that has read them fails with EIO until it is reopened, since it would continue inside
//     another record.
//
// # Rights, grants and fences
//
// Leases have two levels. The log gives regions the right to an inode, and a region's replica grants leases to its clients from
// memory.
//
//  1. Rights. By default an inode's owner has its right exclusively. An AcquireWriteRight entry stores another one: exclusive for the
//     proposer's region, or shared by several regions in one mode. A create stores one for the creator. For a directory, the right is
//     that of adding names, and every region has it in a shared subtree.
//  2. Transfers. A region loses a right by such an entry, by a handoff or failback, when the file moves to another owner, or when a
//     stored right is evicted. It recalls the leases that relied on it. When they have ended it confirms the entry in its progress,
//     apart from the confirmations of read leases. Only grants wait for this, so the commits that a recall starts never wait for it.
//     The leader confirms a request for a right when it appends it, if it has applied the inode's create. A lock's grant in the log
//     moves the right too. The entry that returns a lock is its region's confirmation if the file has no lease there, and a region
//     other than the owner then releases the right.
//  3. Grants. A request joins its file's queue only while the region has the right, and gets a token then: the applied index and a
//     counter. The queue is served in order, even after the right has been lost again, so no region can starve another.
//  4. Fences. Each Write carries its token, and the inode stores the highest ones of two sessions. Apply refuses buffered changes if
//     another session has made a conflicting change under a higher token. It refuses any change of the content while another session
//     has pinned a later lease. A call uses an expired lease only after a grant that was requested during the call. These rules keep
//     promise 9. Recalls keep them from failing calls.
//
// An expired region's leases have ended with its region lease, so a takeover waits for no confirmation.
//
// Limit (value):
//
//   - Stored rights per shard: 32,768, each for at least 10 min after its last use, by the clock of the region that used it. Past it:
//     the least recently used return to their owners.
//   - Leases per client and shard: 32,768. Past it: each further one serves one call.
package writelease

// Package shardstate is the replicated state machine of one shard. It combines
// the namespace, locks, sessions, ownership and regional leases, and computes
// which regions must confirm each change. It has no I/O, clock or goroutines of its own.
//
// # Faulty entries
//
// Apply refuses an entry that would break the shard's state, and goes on with the next.
//
// Entry (result):
//
//   - A create with the number of an inode that exists, or whose extents are still being erased: EINVAL.
//   - A write that names a chunk of another session, or one that an earlier write referenced: EIO.
//   - A write with two different references to one chunk: EINVAL.
//   - A region, key, session, write mode or low watermark out of range: Refused.
//   - A transaction with a shard that does not exist: Aborted by recovery.
//   - An unconfirmed chunk of a placement group that does not exist: Rolled back by recovery.
//
// A shard cannot check what a client says of other shards or of the chunk stores. A client that commits half of a transaction, or
// confirms a chunk that it never stored, damages those names or that file, and kivo fsck reports it.
//
// # Rules of earlier cluster versions
//
// Rules of version 2:
//
//   - The log stores its cluster version.
//   - Shards store write rights, inodes the tokens of their last changes, and directory entries the kind of call that made them. A
//     buffered Write with an outdated token is refused, and a create with a token is never bound to an existing file.
//   - A file with several links stores a second directory that has one, which becomes its parent when the first link is removed.
//   - A subtree or listing lease can be retained: its row lists the retaining regions, writes do not revoke it, and an expiry or the
//     removal of its root does. A retained listing also covers the inodes whose parent is that directory. A Relinquish can lease
//     single keys in its place.
//   - A Write can punch a hole, or extend a file without truncating it.
//   - Inodes count their dead bytes, and the queues rewrites and surveys exist. A merge keeps the content version.
//   - A Write may name only new chunks of its own session, and a create no inode whose extents are being erased.
//   - An entry with a region, key, session, write mode or low watermark out of range is refused, and so is a cluster map that is
//     invalid or changes the number of shards or groups.
//   - A ConfirmUpload confirms one Write and no earlier one. A Write passes an unconfirmed one only if its chain of predecessors
//     includes that Write.
//   - An entry can carry upload confirmations, which store no result, and the region of its client, in which a new directory starts.
//   - A Write can mark a file whose writes were lost. A marked file gains no name, until a truncation to 0 clears the mark.
//   - A directory records the index at which a Write set its mtime. A create that was buffered before then keeps that mtime.
//   - A lock request for an inode that the shard does not store is refused. Locks have a third kind, mapping.
//   - Shards store lock delegations and enrollments, waiters their region, and a moved or unlinked file its first parent. A lock grant
//     moves the file's write right, and the return of a lock can leave it with no region.
//   - The control log lists removed sessions that had expired, until a successor opens or a Forget command names them.
//   - An unprivileged change of a file's content removes security.capability. A Write can clear the set-group-ID bit of a file that
//     its group cannot execute, always or unless that group is in a list.
//   - A Write whose ctime is earlier than the inode's gets the time of its entry.
//
// Rules of version 3:
//
//   - An entry can queue its operation if that is blocked. Later operations wait behind it unless they share its wait class, and
//     renewals of region leases expire it. A transaction can be ordered or reserve names, and a KeepAlive restarts the age of intents.
//   - A transaction can check the entries of a path, and a batch can have such a transaction as its guard. The guard's caller must be
//     allowed to make the batch's creates.
//   - An Open can skip the wait for the removal of its previous session. A Renew changes no stored state.
//   - A create can name a caller, whom its directory must let add a name.
//   - A reservation of chunk counters for merges and rewrites can name a lower bound.
//   - A shard stores the first index of each Raft term, and the first index and incarnation of that term's entries with data.
//   - A control command can carry a random ID. The first such command of a Raft term starts an epoch with that ID, and a gap in the
//     session IDs. An Open with a position outside the stored epochs is refused.
//   - A lock request can be a query, which is never granted. It can also wait for its own session's next operation before it takes a
//     range that could be reclaimed. A reclaim can be partial.
//   - ctime, and an mtime that the entry sets, never decrease: an earlier time becomes the previous one plus 1 ns. A Write's ctime is
//     at least its entry's time.
//   - A Write can register or deregister a writer of a file, and mark lost writes only if that writer is registered. A truncation to 0
//     removes the writers with lower tokens. A file with another session's registration gains no name, except an absent one if the
//     registration is append-only.
//   - A Write can roll back an unconfirmed Write of its session.
//   - Beside the highest token of its changes, and of its appends, an inode stores the highest of any other session. That one fences
//     the first session's buffered Writes.
//   - A registration can store the token of an exclusive lease. Until its session is fenced, no other session changes the content
//     under a lower token.
package shardstate

// Package chunkserver replicates a node's chunk store: it serves uploads and
// reads, decides abandoned uploads, and repairs, scrubs and collects in the
// background. docs/design/storage.md is the overview.
//
// # Hung disks
//
// A store's reads, or its writes, are hung once one call has taken 2 s and the disk has finished no slow call for as long. An
// overloaded disk keeps finishing slow calls, so it is never hung. For a minute after a slow call, the timeout is twice that call's
// duration, at most 10 s.
//
// Work (with one hung disk):
//
//   - Reads and repair: Waiting reads fail at once and go to another region. Later ones ask that node last.
//   - Uploads: Two other regions acknowledge. Writers avoid the node's groups, and uploads are no longer throttled to its rate.
//   - Upload recovery, collection: The store fails their calls at once. Neither depends on the store of the shard's leader.
//   - Membership: kivo status reports the store as unavailable. After 30 s the node counts as down.
//
// A store with hung writes still serves reads and queues the copies that it gets. So a stall of all three disks delays uploads, and
// fails none.
//
// # Overload
//
// An overload queues in the writers:
//
// Stage (rule):
//
//   - Every stream: A window keeps the wait in the network near 60 ms, or 20 ms for repair.
//   - Receiving node: It stops reading a stream while its memory for that class is in use.
//   - Third copy: Medium and bulk uploads wait while a peer is one memory budget behind, unless its backlog is older than 4 s.
//   - Lagging node: A peer or local disk that is two budgets behind is skipped, and gets the chunk by repair.
//   - Commit: While uploads take over 500 ms, a save stores its chunks first, so that recovery does not roll it back.
//
// # Unconfirmed uploads
//
// If a client commits a write and never confirms its chunks, the shard's leader asks the three stores. Any copy is replicated and
// confirms the write. Two refusals roll it back, also if the only copy fits in no other store. A refusal is a store's durable promise
// never to acknowledge the chunk. These rules keep an upload from being both acknowledged and rolled back, across moves and lost
// disks:
//
//   - After every start and new assignment, a store acknowledges nothing until it has completed a handshake, which imports its peers'
//     refusals.
//   - It refuses, or answers "absent", only after it has also applied their change logs, as listed after the last handshake.
//   - A store that is empty, rolled back or new to the group needs both other regions for this. After a plain restart it needs a
//     witness of its disk, every peer that is up, and at least one. It waits 2 s for a peer to come up.
//   - To acknowledge in a group that has just moved to it, one other region and the group's previous node are enough, if the store has
//     been running since before that region's node learned of the move. That node's answer is trusted, so its losing the stored
//     cluster map while this store is wiped is beyond the design, like any loss in two regions at once.
//   - A handshake voids the store's earlier acknowledgements in uploads that are still running.
//   - Acknowledgements and refusals carry the placement's version, which is checked after the write.
//   - The leader asks twice, and needs the same two store processes to refuse both times. Once two have answered, it waits 2.5 s in
//     all for the third.
//
// While a client knows that a store of the group is refilling, or that two have failed, it stores the chunk before it commits. So no
// write depends on a refusal that it may not get.
//
// An upload continues as a new chunk after 10 min, or after 3 s if its group has no quorum or space and another has. If a write
// already names the old chunk, its client rolls that back, which needs no refusal. A commit whose chunks were swept while it waited is
// repeated too, unless the client has freed them, as it does for chunks of 4 MiB in a stream.
//
// A client whose chunks are stored before recovery can have begun marks its confirmation as irrevocable, and sends it ahead of the
// write's answer if that is 5 ms late. Its replica serves the file from then on, and so do the others once its next progress report
// arrives. A report lists the last 128 such writes of 250 ms. Readers of any other unconfirmed write wait for the log.
//
// # Repair
//
// Each store keeps a change log per group, with one entry for each chunk and each recent deletion. Every second, a node reads each
// peer's log from a stored cursor, fetches the chunks that it lacks and applies the deletions. If only one of the two has deleted a
// chunk, the chunk's shard decides: the copy is deleted, or the deletion is undone. So the deletions of a discarded history have no
// effect.
//
// Situation (what happens):
//
//   - A node or region returns: It reads the entries after its cursors, so the time is proportional to what it missed.
//   - Empty disk, or a group moved to the node: It has no cursors and copies everything. Reads use another region meanwhile. Behind a
//     failed link, a third node relays the log.
//   - Old copy of the disk: Its cursors are as old as its chunks. A peer's cursor beyond the end of its own log exposes the rollback,
//     and that peer rereads the whole log.
//   - A group moved away: The old node drops its copy once all three assigned nodes have applied all of it.
//   - Flipped bytes in a segment, or an unreadable one: A read or the scrub marks the chunk damaged, and it is fetched again unless a
//     second read succeeds. Segments are repaired one at a time, and compacted only afterwards.
//   - Corrupt index: The node rebuilds it from the segments without a restart, and then counts as rolled back.
//
// repair_rate in the node's configuration limits the bytes that it fetches per second. The scrub reads 32 MiB/s, past the page cache.
// After a pass it pauses for nine times as long as the pass took, at least a minute and at most a week. Finding damage ends the pause.
//
// kivo status makes each node reread its peers' logs. A cluster is healthy only if every chunk stored before the call has three
// copies, none known to be damaged. A refilling group may lack chunks that its region acknowledged, so the loss of another region
// could lose data. A lagging group lacks only chunks that both other regions have. A node with a direct link to only one of a group's
// other nodes compares with that one, which has every acknowledged chunk that it lacks, and reports a warning.
//
// # Collection and space
//
// A shard logs that a chunk is garbage, and its leader then deletes the chunk from the stores, which accept that only from a node of
// that shard whose history they have validated. A deletion leaves a tombstone until the group's other nodes have applied it: at least
// a minute and at most a day. Each node also sweeps every chunk 10 minutes after storing it, again after each start, and daily. It
// deletes those that the shard then logs as never committable. That collects uploads that were never committed, missed deletions, and
// garbage that repair brought back.
//
// A chunk of which its file uses less than half is rewritten, and then becomes garbage. No chunk becomes garbage while a snapshot
// reads it.
//
// A segment with no live chunk is removed at once. Others are compacted, the emptiest first, while dead bytes exceed 5% of live bytes
// or half of the segment. Compaction waits until a segment has had no deletion for 5 s. A mostly live segment waits 30 s, and is
// copied at repair_rate. With less than 10% free, it neither waits nor is throttled, and the sweep takes chunks after 1 minute.
//
// Writer (share of capacity):
//
//   - Uploads: 90%. Left free on the file system: 15%, at most 12 GiB.
//   - Repair, rewrites: 95%. Left free on the file system: 10%, at most 8 GiB.
//   - The second copy of an unconfirmed upload: 97.5%. Left free on the file system: 7.5%, at most 6 GiB.
//   - Compaction: 100%. Left free on the file system: 5%, at most 4 GiB, for metadata.
//
// On a file system below 5 GiB, each 5% above is 256 MiB instead, but at most an eighth of it.
//
// An upload fails with ENOSPC if any reachable node of its group is full, and no other group has space. If pending collection and
// rewrites would free at least 1/32 of the node's data, or a node has just started, it first waits up to a minute for their space.
// Metadata, which includes files of up to 4 KiB, does not count against capacity. It stops growing when a node of its shard has less
// than 7.5% of its file system free, at most 6 GiB: creates, links, writes and new extended attributes then fail with ENOSPC. Reads,
// renames, truncations and deletions keep working. statfs reports the region with the least free space, on nodes that have placement
// groups. It omits space for which their partners have none. Its used inodes are those of the whole volume, at most 5 s old, including
// unlinked files that are not collected yet. A shard that does not answer within 1 s contributes its last known count. Only space
// limits the number of files.
//
// A client stops buffering writes while every placement group has a node with less than 64 MiB free, or a sixteenth of its space if
// that is less. Its view is at most 10 s old. It also stops after one of its commits has met ENOSPC, until one succeeds at least 10 s
// later. Each call then takes one round trip, or two above the inline limit.
//
// # Limits
//
// Item (limit):
//
//   - capacity: at least 64 MiB; 0 is the whole file system.
//   - Upload: 30 s per attempt once sent, 10 min per chunk ID; repeated while the session lives.
//   - Read: 30 s per attempt; repeated while the session lives.
//   - Memory budget for uploads, for forwarded chunks and for reads: each 32 MiB of small, 64 MiB of medium and 128 MiB of bulk
//     chunks.
//   - Backlog for one peer or the local disk: three budgets.
//   - Streams to one node: 1 small (4 from a client), 4 medium and 8 bulk, each for uploads and for reads; 256 MiB unanswered per class.
//   - Queue for a budget: 10 s, and 16 times its size.
//   - Repair in flight: 64 MiB per peer.
//   - References in one request: 4,096.
//   - Refusals: 65,536, each kept for an hour.
//   - Sweep: 50,000 chunks/s.
//   - Index cache: 128 MiB.
//
// A node that has lost its disk, or replaces a dead node, acknowledges nothing until both other regions have answered. With a region
// down as well, writers avoid its groups. An upload that had already chosen one moves to another group.
package chunkserver

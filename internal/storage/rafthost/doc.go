// Package rafthost runs a raftgroup.Node on real disks, sockets, timers and goroutines. All groups
// share one synced log store, one state store and one event loop.
//
// # On disk
//
// Path under metadata/ (content):
//
//   - log/: Pebble, synced: the entries and votes of all groups. One sync covers every write that is waiting.
//   - state/: Pebble without a WAL: each group's state and applied index. It is flushed after 100,000 entries, 30,000
//     of one group, or 5 minutes at most.
//   - staging/: snapshots being received.
//   - quarantine/: corrupt stores, until the node has rebuilt them.
//
// After a crash, the state returns to its last flush and the log is applied again, so the log is truncated only below that flush. A
// group keeps up to 128 MiB more for a replica that is down, and up to 2 GiB for one that is catching up. While the file system is
// short of space, all groups share a quarter of a reserve step for that. A replica that is further behind gets a snapshot, which is streamed with
// zstd, checksummed and installed atomically.
//
// Every 2 minutes, a node compacts state/ if a quarter of it, and at least 32 MiB, is deleted. When its file system is short of space
// it checks every 10 s, or each second if it is full, flushes often, and compacts from a sixteenth. log/ keeps up to about 160 MiB of
// files for reuse. disk.Purpose lists what each writer leaves free.
//
// # The event loop
//
// One event loop steps all groups. On a busy node it runs once per millisecond, and each iteration makes one synced write and sends
// one envelope to each peer. While a sync takes less than 0.3 ms, the iteration waits for it, so the entries and their notice travel
// together. This adds about 1 ms to a commit under load, and nothing when idle.
//
// # Limits
//
// Limit (value):
//
//   - Entry: 4 MiB.
//   - Queued proposals per replica; uncommitted entries per group: 32 MiB; 64 MiB.
//   - Unacknowledged entries per group and follower: 4 MiB.
//   - Entries that a node reads for followers that are behind: 128 MiB/s, counting 1 KiB extra per entry.
//   - Snapshots that a node sends at a time: 4, at 256 MiB/s in all before compression.
//   - Nodes, including removed ones: 1,024.
package rafthost

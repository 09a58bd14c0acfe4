# Directory watches

**Problem.** `inotify` saw 0 of 264 deliveries from other mounts, so spool workers poll with listings. The goals: an event within 100 ms of its change's release and never before it,
a cursor that survives a failover, no hidden gap, no cost without watchers, and 900 watchers of one spool. [Watching](../docs/guide/watching.md) has the rules. The rejected options were reasoned, not built.

## Where the changes are kept

| Option | Verdict |
|---|---|
| A table of changes in the replicated state | It survives restarts, but adds a stored row to every change, and a format. |
| Decode the Raft log | An entry is an operation, not its outcome: a failed rename looks like one that succeeded. The log is also truncated within seconds. |
| Record only watched directories | The other regions must then know of the watch before a failover, and keep it after the watcher has died. That needs log entries and an expiry. |
| Use the recalls of a lease on the listing | Each writer would wait for 900 acknowledgements, and for 3 s behind a dead watcher. |
| **Every replica records every change in a bounded log in memory** | Chosen. Apply is deterministic, so a position means the same everywhere, and nothing is registered. The records are bytes in reused segments, with no pointers and no allocation. |

The price is a gap after a long absence, or at a node that has restarted since the cursor. A restarted replica does not report that gap until it has a region lease; by then a running watcher has moved to another region and back.

## Delivery

Watchers send long polls on the session's stream, so they inherit its failover, the checks of tenants, and revocation. A slow watcher just does not ask, and the node buffers nothing.
Each pass over a directory's polls builds one page for all equal positions, and delays the next pass by 50 µs for each poll, up to the next tick. So the work for 900 watchers does not grow with the rate of changes.
The router had to learn that a held poll is no sign of an overloaded node.

The first idea was to ask the release tracker at each poll, as a read does. It keeps only the last change of each key, so the event of a log that is appended to continuously would never count as released.
A watched directory therefore keeps the condition of each entry. A new watch waits once for everything that is unreleased in the shard: such a change has no event, and a listing from a cache could still miss it.

A region that alone holds a key reports its progress lazily, at most every 25 ms and on a quiet shard only at a tick. By the code, that allows 74 ms before the 40 ms of the link. A tick now always reports a change, which bounds the sum at 90 ms.

## Saves

A save names an inode, which has a parent but no name, and which may be in another shard than that parent.

| Option | Verdict |
|---|---|
| Store the name in the inode | A new format, and wrong for hard links. |
| Search the directory at each save | Linear in its size, under the replica's mutex, and impossible across shards. |
| **The watcher keeps the names of the directory's files** | Chosen. It lists once, and undoes the changes since its cursor to get the names of that time. It joins a file's shard before it reports the file's arrival. |

Subdirectories are not covered. They are spread over the shards, so a recursive watch would poll all of them for the whole volume's changes and keep every name of the tree.

## Checks

The simulation keeps a copy of a directory by events alone, reads each name through another client's cache, and moves the watcher between clients under faults. 150 seeds with a watcher passed, with 5,755 events and 22 gaps.
With events sent before their release, 20 of 40 seeds fail. With gaps suppressed, 1 of 40 fails.
`kivo verify` restarts `kivo watch` with its cursor in one region after another. A run with 10 faults, among them two wipes and two kills of all nodes, had 1,723 events and one gap, at a wiped node.

# Full disks

**Problem.** Writes must get `ENOSPC` before a node runs out, deletions must keep working, and space must return by itself.
At first only chunk uploads were checked.

## When to wait

A deleted file's space returns after about 15 s, or up to 40 s more if a client has just been killed. A writer that
deletes as fast as it writes should be slowed, not failed.

| Rule | Result |
|---|---|
| Wait up to a minute while any shard has garbage | A volume that is full of live files always has some under load. Every `close` took 60-80 s to fail (measured by `kivo verify`), and one took 26 s on a full host. |
| Wait 10-15 s | Rejected, by reasoning: that is less than collection takes, so churn would fail. |
| Wait only if the garbage covers the deficit and 1/32 of the node's data | Chosen. The size is estimated from the oldest 256 unlinked inodes of each shard. |

With that rule, churn through a 768 MiB volume under failovers failed 5 writes. Each had reached a node in its first second,
whose shards knew of no garbage yet. A store now assumes garbage for 8 s after it opens.

## Metadata

Files of up to 4 KiB, names and extended attributes live in Pebble, and nothing limited them. A review found this; no test had.

| Option (reasoned) | Verdict |
|---|---|
| The client refuses when `statfs` shows no space | Advisory, and blind to the node that is full. |
| The replica answers `ENOSPC` at once | Wrong for a retry of an operation that has already applied. |
| The replica logs a refusal in place of the operation | Chosen. The stored result makes it run once, and the data stays out of the log. |

Three nodes on one tmpfs were then filled with 4,000-byte files from 96 threads, and emptied again:

| Step | Finding |
|---|---|
| Refusal only, 3 GiB | `ENOSPC` within 0.1 s and no node exited, but some `close` calls returned `EIO`, which hid the errno of a buffered create. After the deletion each node still held 766 MiB: Pebble compacts only when there are writes. |
| Flush and compact while space is short, 2 GiB | Compaction stopped as soon as space was no longer short. Ten minutes later each idle node held 210-243 MiB of deleted keys. |
| Also compact every 2 minutes from a quarter of garbage | 3 MiB per node. But the deletions took the file system to 0 bytes free, and compactions failed until it recovered: the reserve of 150 MiB was less than the nodes' memtables. |
| A reserve step of at least 256 MiB | 102,600 files. The lowest sample was 161 MiB free, no error was logged, writes worked 20 s after the deletion, and 1 MiB of state was left. |

The Raft log's recycled files, 124-179 MiB per node after such a burst, are never given back.

# Replicating, repairing and collecting chunks

## Repair by change log

**Problem.** A returning region must catch up in time proportional to what it missed, and an empty or old disk must be
refilled. The options were reasoned, not built:

| Option | Why not |
|---|---|
| Compare inventories, or trees of digests | Under load every digest differs, because recent chunks are still in flight. |
| Queue the missed chunks at the sender | The queue is lost with the sender, and says nothing about an old disk. A second mechanism is needed. |
| **Each node follows its peers' change logs** | Costs one more index key per chunk, and lists each chunk twice per node. |

The cursors live in the same index as the chunks. A restored disk therefore has old cursors and fetches what it lost without
knowing that it was restored. The same cursors, held by the peers, expose the rollback, tell when a tombstone or a moved
group may go, and let `kivo status` prove that a node is current.

Measured on the dev cluster, with `kivo verify` running and a load average above 150: after a wipe, a node fetched 123 MB and
the cluster was healthy in 3.5 s; after a restore, 136 MB in 3.0 s; after flipped bytes in the index, 0.5 MB in 2.2 s. Each
time another region was then killed, and 100 of 100 files read back right with no fallback. After flipped bytes in segments
they also read back right, but 25 reads fell back: the scrub had already passed those segments. Finding damage now starts another pass.

## Refusals across lost disks

The first rule was that two stores promise never to acknowledge an upload. `model/upload.pml` and review found four ways around it:

| Sequence | Rule |
|---|---|
| A and B refuse; A is wiped; A and C acknowledge. | A store imports its peers' refusals before it acknowledges. |
| A refuses, is wiped and imports nothing; then B refuses. | The leader asks twice and compares the stores' epochs. |
| A acknowledges, is wiped and refills; the delayed copy reaches C; A and B refuse. | A check-in voids earlier acknowledgements, and only later listings finish a refill. |
| The group moves from A; A and B acknowledge under the old map. | The placement version is checked after the write. |

The model's first fix for the third was to delay every refill by the 30 s attempt timeout, which would also have delayed
every new cluster. An alternative to refusals altogether is to let `close` wait for the logged confirmation whenever an upload
took longer than recovery waits. It is simpler, but it moves the rule into every client and rests on clock rates.

A test found that the end of a refill was not synced. After a power loss the store needed both other regions again, so it
could not restart while one was down.

A fault run found that a save waited 35 s for a lost region. Its group had just moved, and the new node needed both other regions, even
after a restart, until its refill had finished. Choosing another group cannot help an upload whose reference may be logged. But the rule
needs only the refusals of the node's own region, and the previous node has them all. It now hands them over, provided that it saw no
gap in the map's versions, and the successor records that apart from the refill. Denials still need both regions.

**That first version had a hole**, which a review found and the model confirmed ten minutes later: the previous node also vouched to a successor that had refused
a chunk and then lost its disk. Binding it to the successor's epoch fails if the previous node learns of the move late. Instead the successor must have been running while
a partner did not know the move yet, since any earlier run needed both partners before it could refuse.

## Size classes

**Wrong guess:** two classes, split at 256 KiB, would do. By the size distribution about 6% of saves are larger, so they set the p99, and
they queued behind whole files in the bulk connections' socket buffers. Measured with packet-level delay, east's link
limited to 400 Mbit/s with a 10 ms FIFO, and a 64 MiB file every 4.5 s; three alternating runs, in ms:

| | 16 KiB save, p90 | 600 KiB save, p50 | 600 KiB save, p90 | 64 MiB save, p50 |
|---|---|---|---|---|
| No bulk traffic | 72–82 | 89–96 | 93–106 | |
| Two classes | 107–122 | 715–811 | 2,407–2,761 | 3,794–4,182 |
| Three classes | 102–109 | 236–268 | 487–573 | 4,308–4,505 |

What remains is the link's own queue, and TCP's equal share per connection while a bulk file saturates the link. Small
saves therefore do not keep their idle latency beside bursts of bulk data; that needs pacing of bulk connections, or priority in the network.
[Streams with windows](chunk-bandwidth.md#small-saves-beside-bulk-data) later removed most of the delay.

## Full disks

**Wrong guess:** waiting 10 s before `ENOSPC` would cover collection. Space returns 15 to 25 s after an unlink. Twelve
writers that kept 150 MiB live on nodes of 1 GiB got 515 errors while writing 10.4 GiB. Now nodes report whether any shard has
garbage pending. If so an upload waits, and if not it fails at once. The same run then had no error in 295 s, and ended
with 211 to 214 MiB of files per node for 204 MiB of file data. The index's preallocated log adds 16 MiB. Each node compacted 4.8 GB in that run,
because the store was always nearly full of garbage that was about to die.

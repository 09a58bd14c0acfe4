# From 1.4 to 3.1 GB/s

**Problem.** Sixty nodes wrote 1.4 GB/s, and goodput fell by a third when 2 GB/s was offered. Small chunks were on the critical path too:
at 15,000 saves/s a chunk write waited 262 ms for a disk whose sync takes 1 ms. [The benchmarks](benchmark-archive.md#bandwidth) have the results.

All runs used 6-core virtual machines with the load generator on the same machines, and are single runs unless stated. The tunnels between
them were about twice as fast as in the earlier runs (a median of 270 against 138 MB/s), so **part of the gain is not the code's**.
Per node and relative to its link, the 60-node run went from 51% to 58% below saturation, and from 34% to 72% under overload.

## Streams instead of calls

Each chunk was a gRPC call on each of three hops, with headers, trailers, goroutines and timers, and so was each read.

| Option | Outcome |
|---|---|
| Batched streams for small chunks, calls for the rest | Not built: two protocols, and two kinds of backpressure. |
| Streams that interleave pieces of chunks | Not built: it would keep forwarding as data arrives, but reimplements HTTP/2, and a reader that waits for memory can deadlock. |
| **Streams of whole chunks, for every size** | A node forwards a chunk once it has all of it. That adds its transfer time within the region (reasoned: 3 ms for 4 MiB at 10 Gbit/s), and removed partial records, stall timers and the admission handshake. |

The first version warmed up one stream per class, and opened more on demand. A 256 MiB file then took half a second on one connection: 295–339 MB/s from
east and 262–282 from europe. Opening all of them ahead gave 423–465 and 386–438 (three alternating runs on a busy host, where calls gave 408–580 and 176–392).

## Small writes

On these disks an appended and synced 12 KiB took 1.2 to 8 ms, and an overwrite 0.3 to 1.6 ms. [The first layout](chunk-layout.md) had
rejected overwriting as worth 1% of the floor; it had not counted the CPU time of journal commits. `BenchmarkPut`, with the whole machine's CPU time,
on two machines whose data disk is a loop device:

| | 4 writers of 10 KB: MB/s | CPU s/GiB | 64 writers of 16 KiB: MB/s | CPU s/GiB |
|---|---|---|---|---|
| Append, two syncs at once | below 21 (timed out) | above 44 | 252, 270 | 5.9, 5.8 |
| Overwrite zeros, one sync at once, one write per batch | 53, 66 | 13.9, 11.2 | 365, 320 | 3.0, 3.5 |
| **The same with direct I/O** | 67, 68 | 10.6, 10.5 | 349, 359 | 2.9, 3.0 |

On plain virtual disks the first case rose from 33–62 to 74–131 MB/s in three of four runs, and fell from 39 to 35 in the fourth. Direct I/O adds
little here, but in a full node, buffered writes had been half of the writer's time. The price is 2.2 bytes written per byte while batches are
small, and a disk read for the first read of a chunk.

The index lookup before each write was next, at 40 µs. Keys are now ordered by session, and a bound on each session's counters skips most lookups.
At 3,000 chunks/s per node, indexing a record fell to 5 µs besides the commit. About 160 µs per chunk remain, mostly system calls.

## Overload, step by step

Nine nodes, offered 1,080 MB/s of 267 KB files. Goodput is the bytes stored, divided by three.

| State | MB/s | Sent by repair | What limited it |
|---|---|---|---|
| Streams, a window with a 100 ms target, weights | 603 | 3.6 GB | A lost ping dropped a link with all its queued forwards, about once a second per node. |
| Links ride out 750 ms; streams without HTTP/2 | 649 | 6.5 GB | The third copy fell behind and was left to repair, which competed for the same links. |
| Uploads wait for the third copy; proportional weights | 622 | 8.1 GB | Repair skipped its grace period once its listing had several pages, and fetched queued chunks. Compaction copied 100 MB/s of young segments. |
| Both fixed; repair yields; a 60 ms target; results count as pings | 822 | 0.8 GB | The links. This run also had a third of the requests in flight, so the gain is not the code's alone. |
| The same at 1,680 MB/s, with four times as many in flight | 738 | 2.2 GB | Commits were logged while their chunks queued, and recovery rolled back a tenth of the saves. |
| Slow uploads are stored before their commit (1,150 MB/s offered) | 808 | 0.2 GB | The links: a median of 97% of each node's plain TCP rate. |

The last state gave 704 MB/s, a median of 71%, on nine other machines. The difference was not traced.

**Wrong guesses.** The earlier runs blamed the lack of steering. With steering, goodput still fell until work stopped being done twice; steering was not measured by itself. Weights that
were cut by a quarter per second above a threshold drifted down on every node and oscillated. The first windows never limited a light client,
because they shrank from their initial size and not from what was in flight. The first two runs also had their files in one shard, and the fifth
62% of them: directories made at the same moment did not spread. That was fixed separately, before the last row.

A node cannot see that it is slow, because the queue is at its senders. It takes the smallest delay that its senders report, or that its own links
have, so that one slow peer does not count against it. Each node has three partners per region; with one, a slow node would idle two others.

**What remains.** At 60 nodes under overload, nodes stored 37 to 114% of their plain TCP rate, and 1.3% of the copies were left to repair.
Weights fall by at most 14% a second, while the machines' speed changed faster than that, and a node is held back by its slowest partners (both inferred).

## Small saves beside bulk data

One machine, packet-level delay, east's uplink limited to 400 Mbit/s with a 10 ms FIFO. A 64 MiB file arrives every 4.5 s on average, which
uses 60% of that link. Each of nine machines ran the old code once and then the new code twice, with the same arrivals. In ms:

| | 16 KiB save, p50 | p99 | 600 KiB save, p50 | 64 MiB save, p50 |
|---|---|---|---|---|
| No bulk traffic | 33–35 | 35–38 | | |
| Calls (996578b) | 34–1,075 | 123–2,316 | 64–197 | 3,500–16,500 |
| Streams (4dc0b0e) | 34–41 | 48–66 | 62–163 | 2,700–9,500 |

The rest is about the link's own queue, which one bulk chunk can fill. Avoiding it needs pacing below the link's rate, or fair queueing in the network. Neither was tried.

# What a node does beside its requests

**Problem.** At the peak, a few shards held their mutex for 50 to 94% of the time, and their calls queued for seconds. Profiles of runs that were minutes old
showed reads of Pebble and the ownership policy under that mutex, and compactions, the scrub and garbage collection beside it.

## The chunk index

Every memtable has keys of all sessions and groups, so each compaction of level 0 rewrote the whole index. A test program indexed 1.3 million chunks, which is ten minutes
at a third of the peak, from 336 sessions in 256 groups. The figures are CPU time per chunk in each fifth of the run, on a busy host.

| Memtable; sublevels that start a compaction | µs per chunk | Compacted |
|---|---|---|
| 4 MiB; 2 (before) | 26, 61, 69, 38, 66 | 2,036 MiB |
| 4 MiB; 8 | 15, 23, 31, 15, 29 | 588 MiB |
| 16 MiB; 2 | 16, 23, 28, 20, 25 | 556 MiB |
| **16 MiB; 4** | 12, 19, 18, 16, 16 | 263 MiB |
| 16 MiB; 8 | 11, 14, 18, 15, 10 | 134 MiB |

Eight sublevels were not chosen, because each pull of a peer seeks every sublevel once per group.

## The state's compactions

A like program wrote the inodes, entries, extents and chunk counters of six minutes at a third of the peak, 1.5 GB, with a flush every 11 s.
The figures are one node's CPU time per request in each third of the run.

| Sublevels; base level; ratio of the levels | µs per request | Compacted |
|---|---|---|
| 2; 128 MiB; 10 (before) | 5.1, 7.9, 9.5 | 8,597 MiB |
| **4; 128 MiB; 10** | 4.1, 6.5, 7.1 | 6,086 MiB |
| 4; 256 MiB; 10 | 3.9, 6.3, 8.4 | 6,322 MiB |
| 4; 128 MiB; 5 | 4.2, 5.7, 7.6 | 5,698 MiB |
| 8; 256 MiB; 10 | 2.7, 6.0, 7.8 | 5,179 MiB |

Each sublevel adds a filter to a point read and a seek to a scan, so four were chosen. Inline data is most of the bytes; Pebble's value separation would leave it in place, but needs a new table format.

## The record cache

One shard served 4,200 requests/s of the publisher mix, with another size on each node. These are the reads of Pebble in 30 s, two minutes into the run. The first is the leader's.

| Size | Inodes | Entries | Extents | Low watermarks of sweeps |
|---|---|---|---|---|
| 2 MiB (before) | 15,701 | 3,380 | 4,795 | 754 |
| **16 MiB** | 3,864 | 1,023 | 2,231 | 0 |
| 64 MiB | 3,488 | 201 | 937 | 0 |

A read cost about 60 µs there, half of it in the memtable's skiplist.

The results and low watermarks of sessions were 118,000 of 370,000 writes to the cache. [An earlier patch](entry-cost.md) deferred them to the flush, but would have put all into the cache in one hold of the mutex.
They now go straight into the flush's batch. The state loads all sessions at its start, so nothing reads those rows later.

## Garbage collection and huge pages

`scripts/peak.py --api --warmup 15 --duration 20` offers 22,000 requests/s, on 32 cores of an EPYC virtual machine that ran nothing else. The build has cgo, so Pebble's memory is off the heap.
The variants alternated, and each row adds to the previous one. The host took up to 0.11 cores, and 0.87 in the run marked †.

| Nodes | µs per request | Seconds in apply | Collections | Save p99 in east, ms |
|---|---|---|---|---|
| Before (`fbb59238`) | 412†, 391, 402 | 42†, 36, 38 | 79, 81, 83 | 73†, 55, 56 |
| The changes above (`6cd0f4ab`) | 402, 401, 391 | 37, 36, 34 | 41, 42, 45 | 108, 51, 54 |
| Paced collection | 394, 405, 385 | 36, 38, 34 | 16, 17, 17 | 53, 52, 49 |
| Huge pages | 368, 372, 369 | 30, 31, 30 | 17, 18, 17 | 48, 47, 45 |

- **The changes above gain nothing measurable in so short a run** on eight shards. They remove costs that grow with time or with a shard's load. The cause of the one p99 of 108 is unknown.
- **Pacing** lets a busy node keep 10 s of garbage, up to what a static build with full caches keeps anyway. It saves no CPU time, but a fifth as many collections stop the world, each for 2 to 3 ms here.
- **Huge pages** save 7%, and 15% of apply. [`MADV_HUGEPAGE`](shard-path.md) had been rejected because a page fault can then wait for compaction. A goroutine now collapses the ranges that are wholly resident, so the heap still shrinks.

The first version found those ranges with `mincore`, and cost 4.4% of a node: `MADV_COLLAPSE` drains the LRU lists of all processors, even for a range that is a huge page already. `PAGEMAP_SCAN` tells those apart.
A collapse into memory that the hypervisor had not backed yet took 12 ms at the median, under the lock of the address space. Touching and freeing a huge page just before cut that to 4 ms, on a busy host.

## Smaller changes

Shares are of one node's profile at about 4,000 requests/s on a busy host. None was timed by itself.

| Change | Evidence |
|---|---|
| The ownership policy runs beside the replica | It held the leader's mutex for 2 to 5 ms, in 32 of 60 rounds. The replica now only lists its writes. |
| A flush releases 256 records per batch | Releasing all at once was 0.9% of a node at the peak, in one hold of the mutex per flush. |
| The scrub reads 256 KiB at a time from one open file | 4.8% → 2.4%, in two nodes of one cluster. Most of the rest is the lookup of each chunk in the index. |
| A pull stores its cursors in one batch, and a report scans no groups while all nodes work | A pull's goroutine ran for 2 to 3 ms, most of it in up to 256 commits under the mutex that every chunk transfer takes. |
| A read counts as slow only if its thread slept, or it took 1 ms | On a busy host reads from memory took 60 µs and switched preloading on. That cost 2.7% in apply alone, to move 1.1% off the mutex. In the runs above, preloads fell from 754–3,431 to 4–13. |
| A preloaded request resumes through the inbox | At the peak a dozen of them waited for one mutex at a time. |

`scripts/cold-reads.sh` still causes about one preload per lookup. Its latency is **not timed on a quiet machine**. In one pair of concurrent runs on an overloaded host, the p99 of a cold read
was 30, 25 and 45 ms against 17, 18 and 30 with an earlier build. Three concurrent runs of one build, with the earlier rule for slow reads, the earlier sublevels and neither, differed by less than their noise.

## What stands in the way

**The goal of 150 µs is missed**, at 370. [where-the-time-goes.md](where-the-time-goes.md) has the runs at full size.

- **Cost is per message, and elastic.** At 4,000 requests/s, system calls were 20% of a node and the scheduler 12%. In one cluster, a node with these changes spent 6 points less on Pebble, the scrub
  and collection than its peer, but only 2 points less in all: its Raft loop, mesh and scheduler took more, probably from smaller batches. Only fewer frames per request can cut that.
- **Apply is flat.** It is 13% of a node, and no step under it exceeds 1.5%. It still runs on one thread per shard, so one busy directory is bounded by it.
- **Inline data is rewritten by every compaction.** Flushes and compactions were 11% of a node at the peak before these changes.

Not built, with gains estimated from the profiles:

| Option | Gain | Why not |
|---|---|---|
| Read a cached chunk on its stream's goroutine, with `RWF_NOWAIT` | 1.5% | tmpfs refuses the flag, and a chunk's first read misses the page cache. |
| Commit the chunk index every 50 ms | 1.5% | Readers would need an overlay that a hung write cannot block. |
| No second `read` to find a socket empty | 1% | Go's poller discards readiness at the start of each call. |
| A log that never reaches a table | under 1% | Its memtable would have to outlast two flushes of the state. |

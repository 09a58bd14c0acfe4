# Import

## Problem

Moving in means 150 million files, at 20,000 a second or more, resumable and verified. One log entry per file would spend
about 300 µs of Raft work on each.

Figures come from the dev cluster (three nodes, importing through west) on a 32-core machine whose load average was 105 to
165 from other work. Each is one run, so only large differences mean anything. The tree has 200 directories of 1,000 files
of 1 to 1,000 bytes.

## Steps

| Version | Copy only | Copy and verify | Pass with no change |
|---|---|---|---|
| 256 creates per log entry; one read per file | 36,300/s | 6,700/s | 9,700/s |
| Bulk read, on the apply goroutine | 19,600/s | 6,900 and 10,600/s | 37,000/s |
| Bulk read from a snapshot; 8 pages per shard in flight | 21,900/s | 5,300/s | 6,900/s |
| The same, after a placement fix | 21,500/s | 17,200/s | 22,500/s |
| The same, on a new volume | not run | 26,700/s | not run |
| The same, later: three runs into one volume | not run | 16,500, 15,400 and 15,000/s | not run |

- With verification, the goal was met in one run of five. A file costs about 0.26 ms of CPU over the importer and three nodes,
  so the goal needs about 5 free cores. No run had a quiet machine.
- Reading file by file cost a request, a lease and often a log entry for each. `DescribeEntries` reads 256 names at once.
- Its first form was a request of the shard replica. A profile showed it holding the apply goroutine for as long as the
  import's own entries did, so it moved to a snapshot.
- The third row looked like a slow snapshot. It was not: the node was idle, and the whole tree had landed in one shard (see
  [placement](placement.md)).
- The limit per shard is for safety. Without it, 512 workers could queue 131,000 creates in one shard: at the profiled 35 µs
  each, more than a lease term.

`--skip-verification` saves the second read of the source and one of the volume: about a fifth of the time in the fourth
row. It is off because an import is usually followed by deleting the source.

## No journal of progress

A list of finished files would need its own storage and could disagree with the volume. A small file is created with its
data and time in one entry, and a large one gets its time last, so the volume itself says what is done. The cost is that
resuming stats the whole source again.

## Files above 4 KiB

Each needs a chunk, with its own streams to three stores. 40,000 files of 10 KB ran at 2,600 to 4,000 a second, with up to
26,000 uploads in flight against a server queue of 4,096. Limiting them to 2,048 gave 6,000 a second. That is about 1.2 ms of
CPU per file over the importer and three nodes, so 20,000 a second would take about 24 cores (extrapolated).

## On a quiet machine

A dev cluster alone on 32 cores, with verification; three alternating runs of each commit, each on a new volume.

| Tree | db86b20 | 74f7f54 |
|---|---|---|
| 200,000 files of up to 1 KB, through west | 28,800 to 30,000/s | 48,700 to 52,300/s |
| The same, through europe | 26,100 to 27,300/s | 45,400 to 48,700/s |
| 100,000 files of 10 KB, through west | 7,400 to 8,000/s | 21,300 to 23,000/s |

So the earlier misses with small files came from the loaded machine. The steps between the two commits were timed only on that
machine, once each, with 10 KB files:

| Step | Files/s |
|---|---|
| The [shard cache](shard-cache.md) | 5,900 |
| Chunks uploaded in batches; a batch read back concurrently, with memory of its own | 8,700 and 10,300 |
| 8,192 uploads in flight instead of 2,048 | 10,300: no gain shown, because each read still opened a stream |
| Chunks read in batches | see above |

Packing many files into one chunk would remove most of the cost per chunk, and the reference counts would allow it. It was not built:
one surviving file would keep a whole pack on disk, and space could no longer be promised to return.

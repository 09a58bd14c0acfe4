# What an entry costs under the mutex

**Problem.** Apply took about 60% of the hot shard's mutex. The aim was to halve that.

**Method.** The log of one run of the hot shard's load was replayed on one replica without clients, on Pebble: 214,000 entries after the warm-up. The times are those of the applying thread's
CPU clock, for `Replica.Apply` and the parts of a flush that hold the mutex. The three builds ran side by side, three times, each on its own four cores of a busy virtual machine.
Other runs of one build differed by up to 50%, so the counts are the firmer result. All builds stored identical rows.

| Build | µs per entry | Whole process, µs | Reads of Pebble per entry | Rows stored | Allocations, with decoding |
|---|---|---|---|---|---|
| Before | 24.5, 24.8, 30.6 | 47 to 55 | 0.55 | 5.1 | 66 |
| [A shared cache budget](cache-budget.md), of 128 MiB | 17.5, 18.5, 24.1 | 35 to 46 | 0.09 | 3.3 | 61 |
| The changes below | 14.8, 15.2, 15.4 | 28 to 33 | 0.07 | 3.1 | 55 |

Two earlier pairs of the last two builds, on shared cores and without the last three changes, differed by only 3 and 7%.

**Changes.** None was timed alone.

- The cache has a hash table for each table of keys. Locks, undo records and queue items no longer miss the processor's caches among 400,000 other records, and a resize moves fewer.
- The shard's clock is a deferred row, written once per flush.
- Deferred rows share blocks for their keys, and claims have their first array in advance.
- Unsaved files are a resident range. 54,000 of them had left a tombstone in Pebble without ever being stored.
- A new record enters the eviction queue as unused. The reads of its own save had given every upload a second chance, at the cost of the session files.
  In the fifth minute of `BenchmarkApplyPeak` that lowered the reads per entry from 0.10 to 0.06.
- The keys that an entry names are predicted before the mutex is taken. Entries were already decoded there.

**Over ten minutes.** `BenchmarkApplyPeak` generates that mix. Before the last three changes, its reads per entry rose to 0.10 as the cache filled, and stayed there from the third minute to the tenth.
The time was 17 to 27 µs on a busy machine, without a trend.

**On a cluster.** One run with a surge of three times the peak gave no usable rate, because the host was oversubscribed. In its profile, reads of Pebble were 0.08 s of the nodes' 55 s, against 3.0 of 53 before.

**What failed.** Dropping the records of tables that had never been read seemed free, since the state keeps leases and write rights in its own memory. But a fresh replica
had not read an extent either while the session files were created, and later read 34,000 of them from Pebble instead of 9,000.

**What is left.** The profile is flat, and most of it is misses of the processor's caches: hash tables and maps are about a quarter, allocation a seventh, and no other function of Kivo is above 3%.
On a replica with clients, answers and recalls add about a third. A much lower figure needs fewer entries per request, or a state that reads can use without the mutex.

# A busy replica gets the cache of idle ones

**Problem.** In profiles of the hot shard's surge, point reads of Pebble were the largest single item under the mutex: 3.0 s in 10 s of three replicas, beside 9.5 s for all of
`Replica.Apply`. Each took about 15 µs. Nearly all were the names, inodes and extents of 100,800 session files, about 120 MB of records. A replica kept an equal share of
half of `cache_size`, and at most 16 MiB, although the other replicas of its node might need none.

**Change.** `CacheBudget` divides the same total in proportion to the bytes that each replica has added to its cache in about 8 s, between 2 and 256 MiB.
A replica with a large share also flushes at up to 8 MiB of writes instead of 2. Most keys of a save live for less than a second, and so are never stored.
Only the cache's size target and the time of a flush change, so no result can.

**Gain.** A log of that load, 214,000 entries, was replayed on one replica and Pebble. The counts hold on any machine; the times are CPU time on a busy one.

| Cache; flush | Reads of Pebble per entry | Rows stored per entry | `Replica.Apply`, µs per entry |
|---|---|---|---|
| 16 MiB; 2 MiB (before) | 0.55 | 5.1 | 18.1 |
| 128 MiB; 2 MiB | 0.10 | 5.1 | 14.7 |
| **128 MiB; 8 MiB** | 0.09 | 3.3 | not run beside the others |
| 128 MiB; 16 MiB | 0.08 | 3.3 | not run beside the others |

These are CPU seconds of the three nodes in 10 s of the surge, from one run each. The host was much busier in the second, which applied 15% fewer entries.

| | Reads of Pebble | Storing flushes | Collector, with assists |
|---|---|---|---|
| Before | 3.0 | 3.8 | 1.4 |
| After | 0.4 | 2.6 | 2.6 |

**Cost.** The collector scans more records. A node can now use the whole budget with any number of shards. With the defaults that is 512 MiB, of which 16 shards used 256. The start of a larger flush holds the mutex longer:
the longest took 7 ms in the replay, against 5.

**Not chosen.**

- Preloading at all times takes the reads off the mutex, but keeps their CPU time and adds probes.
- A second cache of encoded rows without pointers would cost the collector nothing. It needs its own proof of coherence with flushes and fetches.
- Growing only after misses would spare a replica that only writes. But a file that was written and then dropped must miss once on each replica, which is most reads in a run of minutes.

**Limit.** Files that are used evenly and exceed the cache are still read under the mutex, unless the store is slow enough for [preloads](preloads.md).

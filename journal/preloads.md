# Reading the disk without the replica's mutex

**Problem.** A record that is not cached was read from Pebble under the replica's mutex. A shard thus had one disk read in progress at a time, and each delayed all its
requests and its apply. At 150 million files that was the inferred cause of the longer tail ([large-namespace.md](large-namespace.md)). The publisher mix does not show it, because its state fits in memory.

## Design

A *probe* runs a request's point reads on the cache, which reports its misses instead of reading them. They are read without the mutex and put into the cache,
and the probe repeats: name, inode, extent. The request then runs unchanged. A batch of committed entries is probed likewise, and its misses are read 16 at a time.

A fetched value is installed only if its key has no record, and none has been dropped since the probe. Each write makes a record, so the value is current.

| Option (all but the last by reasoning) | Verdict |
|---|---|
| Abort a request at its first miss, and run it again | A read changes the counters of the lease policy on the way, and apply cannot be aborted. |
| Read the same keys beforehand, only to warm Pebble's block cache | Every request would read Pebble, hot ones included, and cold ones twice. Point reads were 12% of a large node's CPU time. |
| Always preload | A miss that Pebble answers from memory takes less than the goroutine that would hide it. |
| **Preload while reads average over 60 µs** | Chosen. Otherwise a request pays one atomic load, and a miss two clock readings. |

## Measured

`scripts/cold-reads.sh`, on 32 cores of an EPYC virtual machine that ran nothing else. Three alternating runs of 10 s per rate; ms in east. The later build also has the
changes of [entry-cost.md](entry-cost.md), which gain under 2% of CPU time. The disk is virtual, and its host may have cached it.

| Requests/s | | Before | After |
|---|---|---|---|
| 3,000 | Cold read p50 | 1.2, 1.4, 1.2 | 1.3, 1.3, 1.2 |
| | Cold read p99 | 3.4, 6.4, 4.8 | 4.1, 3.8, 3.0 |
| | Save p99 | 40, 46, 44 | 41, 40, 39 |
| 9,000 | Cold read p50 | 180, 455, 6.4 | 2.2, 1.9, 1.8 |
| | Cold read p99 | 1,540, 2,742, 1,606 | 9.0, 8.3, 6.7 |
| | Save p99 | 2,497, 3,662, 2,621 | 50, 48, 45 |

The earlier build was saturated at 9,000/s, and the later one's limit was not sought. The preloads of requests and of entries were not timed apart.

Virtual time makes no read slow, so the simulation never preloads. It was run once with the threshold at 0 and a cache of 4 KiB: 200 seeds made 92,686 preloads, and none failed.

**Not covered.** Scans cannot be probed: listings, files with several extents, extended attributes and the presence filter. Revalidations and the checks before
a proposal also read under the mutex. A client's operations must stay in order, and its lookup has usually loaded their keys.

## A hung preload

Preloading was meant to affect only speed. But a hung read under the mutex had also stopped the replica's renewals, and so moved its clients. Without the mutex they waited forever.
The two tests of hung state reads showed that only under the race detector, where reads are slow enough to be preloaded. A preload now takes the mutex after 2 s.

## Busy shards

- A fetch was at first discarded whole if any flush had finished meanwhile, so the busiest shard wasted the most. The cache now marks drops in 8,192 buckets by hash, and discards only the keys of marked buckets.
  In `TestFlushDiscardsOnlyTheFetchedKeysThatHaveChanged` it discarded all 100 keys before, and now fewer than 10. No load was timed for this.
- Each read called `getrusage` twice, which was 1.4% of apply in the hot shard's profile. The calls are now made only while the mean duration of all reads is at least 30 µs.
  So it also takes three preempted reads instead of two to turn preloading on.

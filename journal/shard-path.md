# The CPU time of a replica

**Problem.** Nodes spent 500 to 800 µs per offered request of the publisher mix, against a goal of 150 ([request-cost.md](request-cost.md)).
In a profile at 2,400 requests/s, apply took 18% of the nodes' time, serving requests 5%, the inboxes and ticks 5%, and the clients' streams 11%.
No function of Kivo had 0.5% to itself. The time went to allocation, to lookups in maps, and to cache misses. **The goal is still missed.**

## Counts

`go test ./internal/shard -bench 'Save|Lookup'` runs three replicas on one goroutine, with no network or log. A save is a lookup, a create, a Write and
its confirmation, three directories below the root. The host, a 32-core EPYC virtual machine, was busy: times are the range of three alternating runs, and overlap.

| Change, each after the previous one | Save: allocations; KB | µs | Lookup: allocations; KB | µs |
|---|---|---|---|---|
| Before | 890; 68.6 | 161–232 | 56; 4.0 | 11.2–12.7 |
| The cache has a flat hash table and inline keys, and keys stay on the stack | 792; 65.1 | 140–196 | 49; 3.6 | 7.0–9.4 |
| The lease tables are flat too | 788; 64.9 | 138–178 | 49; 3.6 | 6.0–7.8 |
| Inodes, counters, key locks and undo records stay decoded | 627; 52.8 | 126–141 | 34; 2.0 | 4.9–8.6 |
| Chains come from blocks, results are shared, and a response is one allocation (from 623 allocations) | 487; 47.1 | 104–198 | 25; 2.0 | 3.9–9.7 |

In a whole cluster (`scripts/peak.py --api --clients 12`), all but the lease tables together cut the nodes' allocations from 421–424 to 332–338 per request.

## Decoded records

| Option | Result |
|---|---|
| Every cached record stays decoded | Rejected on paper. A decoded inode has five objects and about five times the bytes, all of which the collector scans. |
| A pointer-free structure per inode, beside the protobuf message | Rejected on paper. Apply and every response need the message, so it would still be built for each use, and each new field would need two more conversions. |
| Apply changes the cached message in place | Rejected on paper. A failed operation must leave no trace, a snapshot needs the previous row, and responses are encoded later, on other goroutines. |
| **Chosen:** immutable messages, decoded until the next flush | A read allocates nothing, a change copies the inode, and the flush encodes what has survived, off the worker. Entries and extents are written once, so they are encoded at once. |

Nothing in the language keeps a caller from changing a shared message. With the race detector, the cache therefore encodes each message when it
gets it, and compares at each use. A test also applies random entries to a cache and to a plain store, and compares the bytes.

The cache of parents was an LRU list, with four cache misses per hit. A direct-mapped array would be cheapest, but an entry may use a parent that
it has changed since, so an eviction within an entry would change its result. The cache is now a map that is emptied only between entries.

## Workers

Each shard had two goroutines, and each stream one for its responses. A pool now runs the shards' work in turn, and whoever unlocks a replica writes up to eight
streams. One goroutine for all shards, with no pool, was rejected on paper: a disk read or a snapshot of one shard would stop the others.

On four shared cores at 2,400 requests/s, no gain was measurable. The nodes' CPU time followed that of the load generator, and so the host's other
work: it was 2.19–2.24 times that without the pool and the inline writes, and 2.15–2.20 times with them. Without the changes to the records too, it was 2.24–2.34 times.

A [later measurement](receivers.md) on a quiet machine found no gain from the pool alone either.

## Huge pages

With `transparent_hugepage=madvise`, the Go heap has 4 KiB pages. [shard-path-huge-pages.patch](shard-path-huge-pages.patch), for `21fe449`, advises it after each growth.
In the same runs the ratio fell to 2.08–2.12, for 15 MB more per node. It is not adopted: a page fault may then compact memory
directly, and its effect on the tail of a host with fragmented memory was not measured.

## What is left

- A quarter of the remaining allocations decode the log entry, once per replica and once more on the leader, or copy the counters.
- A record that is not cached is still read from Pebble under the replica's mutex. That blocks one worker, and the other shards get another. [preloads.md](preloads.md) ended this for point reads.
- A save still makes as many writes to the cache. Fewer would change the stored format.
- At 2,400 requests/s, system calls take 18% of the nodes' time and the scheduler 11%. They cost per message, so only fewer messages per save can cut them.

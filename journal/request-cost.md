# Where a node's CPU time goes, per request

**Problem.** Nodes spend about 590 µs per request of the publisher mix. The goals are 150 µs, and 200 and 350 µs per save of 2 and 16 KiB.
The gains below add up to between 5 and 12% (they were not measured together), so **the goals are missed**. No worker that runs a request to completion was built.

**Method.** A static build, `kivo dev up --shards 8 --mounts-per-region 0` on tmpfs, `GOMAXPROCS=4`, and `kivo bench --api --clients 30` with
`save --size 2KiB --rate 1000`, `save --size 16KiB --rate 700` or `publisher --size 10KiB --rate 1500`. Figures are sums over the three nodes
for 15 s, per offered request, from `/proc`, `/metrics` and `perf stat`.

**The 32-core host was very busy**, at load averages of 100 to 390. One build's CPU time per save of 16 KiB varied from 1,260 to 1,840 µs, because batches grow when
threads wait. So the two builds of a row ran at the same time. Each row is a single run, and differences under 3% mean nothing. Latencies were not usable.

| Before the changes | CPU time, µs | Allocations; KB | System calls | Context switches | Envelopes | Syncs of the log |
|---|---|---|---|---|---|---|
| Save of 2 KiB | 992 | 751; 112 | 22.3 | 7.2 | 2.14 | 0.55 |
| Save of 16 KiB | 1,305 | 1,168; 100 | 21.9 | 5.4 | 1.67 | 0.34 |
| Request of the mix | 539 | 338; 33 | 15.7 | 3.9 | 0.91 | 0.24 |

## What each change gained

| Change, by itself | Workload | Before | After |
|---|---|---|---|
| A filter of absent names | 2 KiB | 992 µs | 933 µs |
| | 16 KiB | 1,305 µs | 1,259 µs |
| | mix | 539 µs | 508 µs |
| Maintenance polls without a flush | 16 KiB | 1,305 µs; 374 MB resident | 1,281 µs; 321 MB |
| | mix | 478 µs; 332 MB | 447 µs; 300 MB, but with 6% fewer entries |
| No second copy of a stored message, and no closure per socket call | 2 KiB | 751 allocations, 117 KB; 886 µs | 715, 109 KB; 892 µs |

**The filter.** Every create proved its name absent with a Pebble read on each replica, which was 5 to 8% of the profile. A shard now has one Bloom
filter of 512 KiB for the directories in which lookups miss. The goroutine that stores the shard's writes scans them, at most 64 names per miss.
A directory is covered up to its first 131,072 names, and the filter starts over at 393,216 names or 3,072 directories. Beyond that, reads go to Pebble as before.
The gain should be larger on a large state, whose last level has no filter; that was not measured.

Three designs were rejected on paper. A scan at the first miss steps over a directory's tombstones under the shard's mutex. A filter only for directories
that were seen empty would suit benchmarks, and nothing after a restart. A filter of all names needs a scan of the whole shard at each start.

**The polls.** The shard's cache is meant to store its writes once a second, so that short-lived keys never reach Pebble ([shard-cache.md](shard-cache.md)).
But maintenance took a snapshot of every replica every 200 ms to read its counters, and each snapshot forces a flush. The counters and the
three resident queues are now read from memory. A leader that has garbage, orphans or merges still flushes for those scans.

## Tried and dropped

| Option | Result |
|---|---|
| Profile-guided optimization, from profiles of all three workloads | 713 → 712 µs per save of 2 KiB, and 439 → 440 µs per request of the mix. It recompiles every package |
| Fewer collections | A wrong guess from a build with cgo, which collected 2.4 times a second and marked for 10% of the time. The static build has Pebble's memory on the heap: 0.5 times a second, and 3% |
| Keeping 256 segment files open between reads | 15.4 → 13.2 system calls per request of the mix, but 594 → 596 µs |
| gRPC streams in place of the dedicated ones, for the mesh, metadata and chunks | 1,841 → 1,916 µs per save of 16 KiB (user time 1,367 → 1,463), and 43 more allocations. The dedicated streams stay |

## What is left

Shares of the profile for saves of 2 KiB, with the filter. Allocation, 12%, is spread over all rows.

| Part | Share |
|---|---|
| Apply: the namespace, leases and release, on three replicas | 25% |
| Receiving and serving clients' requests; sending their responses | 14%; 5% |
| Sending and receiving between nodes | 14% |
| Go's scheduler | 10% |
| The Raft event loop; the log writer | 10%; 4% |
| Storing the state, and Pebble's flushes and compactions | 5% |

No function of Kivo has more than 0.5% to itself. The mesh, the scheduler, the loop and the log cost per batch, not per entry. Pacing the loop would cut them, at the
price in latency that [message-cost.md](message-cost.md) records. Apply costs per entry, much of it in lookups in Go maps, and on this host alone exceeds the goal for a save.
So a single worker would not reach the goal without new representations of the shard's records and leases.

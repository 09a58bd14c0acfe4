# A large namespace

## Question

The target is 150 million inodes, with a p99 within 10% of an empty volume's. What does a file cost, and how long do a
restart and a rebuild take? The method and the figures are in [the archive](benchmark-archive.md#namespace-size).

**Result.** The volume holds 150 million files, and a save's p50 does not change. The 10% goal is not shown for saves, and is
missed for cold reads.

## Loading

| Version | Machines | Files/s |
|---|---|---|
| 256 creates per log entry; 15 million files | A dev cluster at a load average over 90 | 21,700 |
| With the [shard cache](shard-cache.md); 2.5 million files, twice | The same machine at a load average near 30 | 141,000 and 116,000 |
| With the presence filter and 128 directories in flight; 150 million files | Six 8-core nodes, three loaders | 200,000 |

The rows differ in their machines too, so they do not isolate a change.

After the shard cache, Pebble point reads were still 57% of the time at apply. About half proved that a new inode was new, and a save has
such a read for its chunk too. Sessions number both consecutively, so `PresenceFilter` scans a block of 4,096 numbers once and
answers from a bitmap. A stored high-water mark per range was rejected without a run: it would leave a row per session and
shard for good, and commits arrive out of order.

`BenchmarkSave` applies a save and its confirmation. In three alternating runs on a loaded machine it took 53, 76 and 53 µs without
the filter, and 49, 47 and 45 µs with it. What remains is the read of the new name (a quarter), and the ordered index of dirty
records. Storing a small undo record in its inode would save one of nine rows; it was not built. Reading a file's only
extent by key instead of by a scan was not timed by itself.

The load saturated the nodes' processors. Slow replicas then fell thousands of entries behind, lost pings and lost region leases
dozens of times; the loaders saw no error. A node wrote about 15 times the bytes that it kept.

## Latency

A volume without files has nothing to read, and one with few directories would be cached whole. So the small volume has the same
147,000 directories, with 4 files each. Both clusters ran on the same machines, and took the load in turn.

Save p99 in ms (east/west/europe). Each series followed a restart or a rebuild. The first pair after a restart, with an empty page
cache, was a warm-up and is left out; its worst p99 was 175 ms on the large volume.

| Series | Pairs | 150 million: median | Small: median | 150 million: worst | Small: worst |
|---|---|---|---|---|---|
| 197e20a | 4 | 99/80/101 | 79/78/104 | 125/2,783/112 | 93/102/105 |
| 197e20a, later | 5 | 78/68/113 | 63/55/97 | 89/106/228 | 67/78/104 |
| a06efdd | 3 | 72/53/99 | 76/66/105 | 82/57/131 | 84/73/111 |
| All | 12 | 76/68/101 | 69/65/103 | | |

One series is 16 to 23% worse and the next 5 to 19% better, with no change aimed at it. The machines lost 5 to 30% of their CPU time to
other guests, so the noise exceeds the goal. The stall of 2.8 s is unexplained. It was in the region of the machine that lost most time, where the small
volume had one of 1.4 s in a rehearsal. The last series had two more pairs, which are left out: the chunk stores ran out of space
during them, so saves waited for collection or failed with `ENOSPC`.

In a profile of the large volume, compaction took 12% of a node's CPU and point reads another 12%. Those reads run under the shard's
mutex, and some go to the disk, so one cold read delays every request of its shard. That is the likely cause of the longer tail (inferred). The
untried fix is to read the blocks before taking the mutex. The hourly comparison of replicas did not run during these measurements. At
16 MiB/s it would scan such a node for about a quarter of an hour.

## What only the size showed

| Finding | Change | Effect |
|---|---|---|
| Snapshots were sent uncompressed, at 35 MB/s over one connection | Compress them | Rebuild of a node: 576 s, then 90 and 125 s |
| The snapshot's queue raised a round trip, which moved the hub and cancelled 145 s of the transfer | Choose the hub from minimum round trips | Included above |
| After a restart, a new leader sent snapshots to a follower that had the log | Send none | Tests cover it; not timed |
| `kivo fsck` made a point read for each file | Load inodes in pages | 222 s for 150 million files; 90 s for 15 million before, on other machines |

A change of leader still restarts a snapshot transfer.

# A large namespace

## Question

The target is 150 million inodes. What does a file cost, and do restart, rebuild and saves depend on the count?

## Method

A dev cluster with one node per region and 16 shards, on one 32-core machine whose load average was 90 to 170 from other
work (and over 800 for three minutes of the load). Each figure is one run unless a list is given.

```
kivo populate --config DIR/clients/east/client.yaml --files 15000000 /load
```

Names are 26 random characters and contents 16 random bytes, 1,024 files to a directory. This is a tenth of the target; disk
space and time allowed no more.

## Measured at 15 million files

| What | Result |
|---|---|
| Load | 690 s, or 21,700 files/s; 33,000/s over the first 5 million |
| State on disk | 1,253 MiB per region: 88 bytes per file. The Raft log held another 138 MiB |
| Resident memory of a node | 320 to 337 MiB after the load; 305 to 593 MiB under saves, against 220 to 423 MiB on an empty volume |
| Largest shard ÷ mean | 1.11 |
| One node killed and started, until healthy | 1.8 s |
| Whole cluster stopped and started, until mounted | 3.3 and 3.4 s (a new or small volume: 1.4 s) |
| One node wiped, until healthy | 23 s, including 32,000 chunks (4.2 GiB) left by the benchmark |
| `kivo fsck` | 90 s and about 250 CPU seconds on the node, whose memory peaked at 1.0 GiB |

Nothing is kept in memory per file; a node's memory is Pebble's block cache and memtables, which are bounded.

Save p99 in ms (east/west/europe), from `kivo bench save --api --rate 200 --duration 15s --warmup 12s`, alternately:

| Run | 15 million files | Empty at first |
|---|---|---|
| 1 | 102/102/141 | 201/231/248 |
| 2 | 117/98/130 | 89/107/155 |
| 3 | 112/109/160 | 144/156/218 |

The full volume was not slower, but both are several times the floor and the runs differ by a factor of 2. The machine's load
decided these figures. They cannot show whether the difference is within 10%.

## Extrapolated to 150 million

About 12 GiB of state per region with such files, and a few minutes to rebuild it. A file with a chunk also has a chunk
reference and a reference count, which were not measured. At that size the state no longer fits in the default block cache
of 1 GiB. Here it nearly did, and it was all in the page cache, so cold lookups from disk are untested.

## Where the time goes

In a profile of a follower at 7 million files, 61% of the CPU time was in applying the batches, and four fifths of that in
Pebble point reads. Most of these look for keys that do not exist: the new name, the new inode and their locks.

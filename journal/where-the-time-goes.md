# Where the time goes at full size

**Question.** One 32-core machine holds a third of the peak, but its nodes, mounts and load share the cores, and one node per region has all shards.
Only more machines can show whether 24 cores per region hold the whole peak with 1,008 mounts for ten minutes, and where a save's time then goes.

**Method.** 45 virtual machines (AMD EPYC, 8 cores): three nodes and twelve client hosts per region, with round trips of 30, 70 and 80 ms. 1,008 mounts offer
66,000 requests/s of the publisher mix with files of 10 KiB, three spools and a mean lifetime of 3 minutes. `scripts/scale_host.py` records every machine,
`scale_probe.py` times the bare path meanwhile, and `scale_report.py` prints the figures below; [benchmarks](../docs/benchmarks.md#scale) has the commands.
Each figure is one run. Triples are east / west / europe, in ms. The machines' network is tunnelled through their own cores, and their host takes CPU time from them (*steal*).

## The first table: `dff9c300`, 600 s

No answer was wrong and no call failed, but **east collapsed after 40 s and never recovered**: 1.37 million of 39.6 million requests never started.

| 1. Time against the limit | Measured | Limit | How the limit was counted |
|---|---|---|---|
| The run, until the last call and unmount | 642.5 s | 600.1 s | the load is offered for 600 s, and the last request needs one commit |
| Save, p50 | 113 / 61 / 102 | 40 / 40 / 81 | the probe: 10 KiB to a node, on to the nearest region, `fdatasync` on both, and back |
| Save, p99 | 251,920 / 328 / 239 | 67 / 62 / 103 | the probe's p99 during the run |
| Nodes' CPU time per offered request | 475 µs | 30 µs | a minimal replicated log on three replicas, measured earlier on one machine |

| 2. Phase; seconds until | Half of the client hosts | 90% | The last |
|---|---|---|---|
| 28 mounts per host are ready | 4.4 | 5.2 | 5.4 |
| The last calls and the unmounts, after second 600 | 0.9 | 40.7 | 42.5 |
| 7.7 million acknowledged changes are read back | 49.9 | 58.4 | 58.9 |

| 3. Share of the cores' time | Computing (user) | Kernel and tunnel | Steal | Idle | Some thread waits for a core | Sent; written per machine | Disk busy |
|---|---|---|---|---|---|---|---|
| Nodes | 34% | 31% | 2% | 33% | 34% of the time | 40; 91 MB/s | 43% |
| Client hosts | 12% | 18% | 4% | 67% | 9% | 3; 0 MB/s | 0 |

West's median save took 60.5 ms: 42.7 for the commit, 5 for each of three trips to the local node (lookup, create, write), and 2 for the upload.
East's slowest 1% took 5.5 s in the daemon, of which 5.4 were those three requests' waits in a replica's queue.

**4. Why the last were last.** They waited for one replica. All twelve late hosts were east's, and they were the idlest (60%). One node of east had the shard of that region's
session files. Its lookups took 5 ms in the first 30 s and over 1 s from the fourth minute on, while its neighbours' took 2 ms and its machine was 22% idle.
A lock that is held for over 250 ms is claimed in the log, so the delay raised that shard's lock operations from 15 to 800 per second, which kept the delay up (the counts are measured, the loop is inferred).
The waiting session updates probably then took all 256 workers of each load process, so every other request of east waited too.

## From there

Runs of 45 to 180 s, before and after the changes of [the nodes](node-cost.md) and of [the save's path](save-phases.md).

| Build | Nodes per region; client hosts | Save p50 | Save p99 | Nodes' µs per request | What happened |
|---|---|---|---|---|---|
| `aa449dec` | 4 of 6 cores; 24 | 93 / 113 / 125 | 8,069 / 7,655 / 1,199 | 457 | the shards of sessions, uploads and spools queued |
| the same, instrumented | the same | 67 / 86 / 159 | 490 / 17,105 / 12,919 | 434 | those shards' mutexes were held 50 to 94% of the time. Two client hosts were starved, one by 47% of steal; 7,950 calls failed, with `EIO` after lost sessions where sampled |
| the same, without preloads | the same | 128 / 129 / 143 | 5,820 / 756 / 3,209 | 455 | no better |
| the same, with preloads | 3 of 8 cores; 36 | 86 / 74 / 123 | 363 / 250 / 290 | 492 | held for its 60 s |
| with cheaper passes over held answers, a larger record cache, fewer compactions and paced collection | the same | 65 / 58 / 105 | 257 / 173 / 227 | 414 | held for its 180 s, and recovered from 10 s at 1.6 times the rate |

**Longer turns for backlogged calls lost.** A replica serves calls for 1 ms per pass, against 5 ms for apply, and a queue of 2 s formed while the mutex was only 73% busy.
The [patch](where-the-time-goes-slices.patch), for `6062a6c6`, serves a backlogged queue for as long as it has waited, up to 10 ms. At the peak, and in the surge of 1.6 times, the runs differed by less than
their steal. At twice the peak, lookups took 43 ms instead of 170, but writes 594 instead of 285, and 20,200 changes per second completed instead of 25,100. It moves the wait to the commits.

**Wrong guesses.**

- That preloads started the queues, because the slow nodes made the most. Without them the same shards queued. They did form a convoy in a later run, with a dozen goroutines waiting for one mutex.
- That a run of a minute shows whether the peak holds. The build that held for 60 s in three runs collapsed in the long one.
- That the machines were alike. Their speed differed by up to 1.5 times, and single client hosts lost 20 to 54% of their time to steal, different ones in each run.

## The second table: `9428549a`, 600 s

Other machines of the same kind, with more steal. No answer was wrong and no call failed. **The peak held for 315 s.** Then east fell behind, and 66,684 requests never started, against 1.37 million before.

| 1. Time against the limit | Measured | Limit, counted as above | Ratio |
|---|---|---|---|
| The run, until the last call and unmount | 619.7 s | 600.1 s | 1.03 |
| Save, p50 | 59 / 59 / 96 | 39 / 39 / 78 | 1.5 / 1.5 / 1.2 |
| Save, p99 | 71,238 / 227 / 368 | 101 / 95 / 120 | 709 / 2.4 / 3.1 |
| The same in the median second of the first five minutes | 119 / 163 / 156 | | |
| Nodes' CPU time per offered request | 371 µs | 30 µs | 12 |

| 2. Phase; seconds until | Half of the client hosts | 90% | The last |
|---|---|---|---|
| 28 mounts per host are ready | 4.1 | 4.6 | 4.7 |
| The last calls and the unmounts, after second 600 | 13.8 | 19.2 | 19.7 |
| 8.6 million acknowledged changes are read back | 44.1 | 46.4 | 47.1 |

| 3. Share of the cores' time | Computing (user) | Kernel and tunnel | Steal | Idle | Some thread waits for a core | Sent; written per machine | Disk busy |
|---|---|---|---|---|---|---|---|
| Nodes | 25% | 27% | 9% | 38% | 30% of the time | 46; 93 MB/s | 39% |
| Client hosts | 13% | 19% | 12% | 57% | 13% | 3; 0 MB/s | 0 |

| What a save of west waited for, in its daemon | Total | Lookup | Create | Write | To the node and back | Replica's queue | Commit | Upload beyond the commit |
|---|---|---|---|---|---|---|---|---|
| The median | 59.6 | 5.3 | 4.7 | 0.8 | 4.9 | 0.1 | 41.2 | 2.5 |
| The slowest 1% | 304.5 | 61.4 | 55.9 | 4.8 | 33.5 | 18.0 | 119.0 | 11.3 |

**4. Why the last were last.** More work on one node, and the others waited for it. The first node of each region applied 13,400 entries per second, and the other two 7,000. It had the
region's session files, and a shard with 1.19 million inodes, six times as many as any other there (inferred: the upload directory and a spool). In east its lookups rose from 16 to 84 ms between seconds 270 and 315, with
6 to 19% of steal. Lock operations then rose from 8 to 1,300 per second, and lookups to 1.6 s, while its neighbours' stayed at 1 ms. That node had recovered by second 570, when europe's began to queue.
Slow client hosts mattered less: the two with 35% of steal had a p50 of 77 and 83 ms instead of 57.

## What stands in the way

| Obstacle | The measurement that shows it | Not built |
|---|---|---|
| One replica serves a busy directory under one mutex, and shards are spread by count, not by load | 13,400 against 7,000 entries/s; 400 ms against 1 ms per lookup on nodes of one region | placement by load; reads outside the mutex; splitting a directory |
| A delay of 250 ms turns leased locks into log entries, which lengthen the delay (inferred) | 8 to 1,300 lock operations per second within a minute | claiming later while the replica is backlogged, which widens what a lost session cannot reclaim |
| Linux runs one rename between directories per mount | 2.5 renames of 128 ms per second and mount, on average; with the hub down, east's wait up to 29 s | |
| A save makes two local trips more than the probe | 10 of west's 20 ms above it | a create without the kernel's preceding lookup |
| These machines | the probe's own p99 is 1.7 to 3.4 times the round trip | |

The size at which the peak holds for ten minutes is unknown: no larger cluster ran that long.

## Beyond the peak

All but the last on 24 cores per region. No run had a wrong answer.

| Case | Build | Result | What limits it |
|---|---|---|---|
| The hub is killed for 45 s, with 5,000 cached files and 5 locks per mount | `9428549a` | No call failed. Slowest save 5.5 s; then p50 about 223 / 136 / 124, on floors of 110 / 80 / 80. It was back 35 s after the restart | all of east's mounts use west's nodes; saves take two trips while east's stores refill (inferred) |
| Europe is cut off for 40 s, with the same | the last one under "From there", with the patch | No call failed in east or west; their slowest took 7.3 s. Europe's save p50 was 541 ms after the return, and 114 after 30 s | its replicas and stores catch up while they serve (inferred); locks go through the log meanwhile (1,300/s) |
| Twice the peak, from 2,016 mounts on six spools, 60 s | `e544e352` | 138,000 of 145,000 operations/s. Save p50 254 / 171 / 281, p99 19,956 / 2,347 / 9,527 | single replicas: a node's lookups took up to 1 s, its neighbour's 4 ms. The nodes' machines were 78% busy |
| Four times the peak for 60 s | `e544e352` | No call failed. 228,000 operations/s in the first 10 s, then about 100,000; **no recovery within 45 s** | each mount's renames, which Linux runs one at a time, waited 23 s in europe and took the load's workers; one replica of east queued for 1 s |
| One spool, 900 mounts, 40 s | `e544e352` | 1,496 jobs/s delivered and 1,466 claimed. Delivery p50 130 / 142 / 150, p99 614 / 718 / 750 | 3.6 renames per second and mount, one at a time, of 100 ms each. The spool's nodes were half idle |
| Real sizes, 136 million files, and 3 GB/s offered for 40 s. A tunnel carries about 200 MB/s, so 24 nodes of 6 cores per region | `6062a6c6` | 2.6 GB/s stored, with growing backlogs. 2,261 calls failed, 2,260 on a host with 49% of steal | steal: 19% on average and up to 65% of a node; the probe's p99 was 528 to 630 ms. The run cannot tell whether better machines hold it |

Loading those files took 338 s, or 400,000 per second, and was stopped before 150 million: west's loaders ran at half the rate of the fastest.

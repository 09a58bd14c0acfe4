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
A lock that is held for over 250 ms is claimed in the log, so the delay raised that shard's lock operations from 15 to 800 per second, which kept the delay up.
The waiting session updates then took all 256 workers of each load process, so every other request of east waited too.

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

## Beyond the peak

All on 24 cores per region. No run had a wrong answer.

| Case | Build | Result | What limits it |
|---|---|---|---|
| Europe is cut off for 40 s, with 5,000 cached files and 5 locks per mount | the last one above, with the patch | No call failed in east or west; their slowest took 7.3 s. Europe's save p50 was 541 ms after the return, and 114 after 30 s | its replicas and stores catch up while they serve; locks go through the log meanwhile (1,300/s) |
| Twice the peak, from 2,016 mounts on six spools, 60 s | `e544e352` | 138,000 of 145,000 operations/s. Save p50 254 / 171 / 281, p99 19,956 / 2,347 / 9,527 | single replicas: a node's lookups took up to 1 s, its neighbour's 4 ms. The nodes' machines were 78% busy |
| Four times the peak for 60 s | `e544e352` | No call failed. 228,000 operations/s in the first 10 s, then about 100,000; **no recovery within 45 s** | each mount's renames, which Linux runs one at a time, waited 23 s in europe and took the load's workers; one replica of east queued for 1 s |
| One spool, 900 mounts, 40 s | `e544e352` | 1,496 jobs/s delivered and 1,466 claimed. Delivery p50 130 / 142 / 150, p99 614 / 718 / 750 | 3.6 renames per second and mount, one at a time, of 100 ms each. The spool's nodes were half idle |

# Where the time goes at full size

**Question.** One 32-core machine holds a third of the peak, but its nodes, mounts and load share the cores, and one node per region has all shards.
Only more machines can show whether 24 cores per region hold the whole peak with 1,008 mounts for ten minutes, and where a save's time then goes.

**Method.** 45 virtual machines (AMD EPYC, 8 cores): three nodes and twelve client hosts per region, with round trips of 30, 70 and 80 ms. 1,008 mounts offer
66,000 requests/s of the publisher mix with files of 10 KiB, three spools and a mean lifetime of 3 minutes. `scripts/scale_host.py` records every machine,
`scale_probe.py` times the bare path meanwhile, and `scale_report.py` prints the figures below; [benchmarks](../docs/benchmarks.md#scale) has the commands.
Each figure is one run. Triples are east / west / europe, in ms. The machines' network is tunnelled through their own cores, and their host takes CPU time from them (*steal*).

## The first table: `ef0a0795`, 600 s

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

**Next question.** Do 150 million files, real sizes and 3 GB/s hold together? A machine's tunnel carries about 200 MB/s, so that needs about 24 nodes per region.

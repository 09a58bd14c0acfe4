# Benchmark history

[The benchmarks](../docs/benchmarks.md) keep the latest result of each case. This entry keeps the results that later ones replaced, and how the
series came about. Triples are east / west / europe, in ms.

## The main job at `65c437d`

The *baseline* is commit `267dc7283b62537672da72b8d5db58b3b0c8bdf5`. It has leases and ownership, and
stores chunks before it commits. Kivo is commit `65c437d`. Each cell is the **worst** of three runs, and misses are in bold. There were two sittings:

- *Busy host:* the full runs, alternating with the baseline; saves for 20 s and other cases for 4 to 16 s. Other guests kept the
  machine's CPUs waiting for 24 to 181 s in each run of 163 s. Most goals were missed then.
- *Quiet host:* shorter runs of some cases, made afterwards because of that; 3 to 6 s each, with at most 1.5 s of such waiting per run.
  Cells with † are from an earlier quiet sitting, with commit `9775b84`.

| Case | Floor | Baseline, busy host | Kivo, busy host | Kivo, quiet host | Goal |
|---|---|---|---|---|---|
| Save, p50 | 30 / 30 / 70 | 72 / 72 / 152 | **39.6 / 39.0** / 79.3 | 33.7 / 33.5 / 73.7 | 35 / 35 / 80 |
| Save, p99 | | 78 / 76 / 157 | **51.5 / 50.9** / 89.6 | 35.7 / 35.6 / 75.2 | 39 / 39 / 91 |
| Save with `O_EXCL`, p50 | 60 / 60 / 140 | 109 / 109 / 230 | **71 / 71** / 151 | 66 / 66 / 146 | 69 / 69 / 161 |
| Save with `O_EXCL`, p99 | | 143 / 176 / 294 | **98 / 106 / 237** | 69 / 69 / 149 | 78 / 78 / 182 |
| Save, `fsync` and rename, p50 | 60 / 60 / 140 | 110 / 110 / 230 | **78 / 78** / 158 | not run | 69 / 69 / 161 |
| Save, `fsync` and rename, p99 | | 117 / 116 / 237 | **92 / 87** / 178 | not run | 78 / 78 / 182 |
| 4 KiB and `fsync`, p50 | 30 / 30 / 70 | 35.2 / 35.3 / 75.4 | **36.3 / 36.6** / 76.8 | 32.9 / 32.8 / 72.9 | 35 / 35 / 80 |
| The same with 64 threads per region, per second | 5,180 | 3,420 | **2,793** | 4,409 | 4,400 |
| Files per second into one shared directory, 8 threads per region | | 245 | **248** | 289† | 250 |
| Open, append and close of one shared file, per second | | 40 | 41 | 42† | 35 |
| First read of a file just saved in europe / east / west, p50 | 70 / 30 / 80 | 42 / 42 / 81 | 72 / 38 / 77 | 69 / 34 / 74 | |
| The same, p99 | | 82 / 49 / 87 | **104 / 71** / 82 | 71 / 36 / 75 | 91 / 39 / 104 |
| Warm `stat`, p50 | no trip | 5 µs | 5 µs | not run | 10 µs |
| Warm open, read and close, p50 | no trip | 0.36 | 0.22 | not run | |
| Lock and unlock again, p99 | no trip | 2.0 | **1.5** | 0.42† | 1 |
| One 256 MiB file, MB/s | | 241 / 258 / 234 | 257 / 279 / 269 | 432 / 468 / 334 | |
| The hub is cut off: its directories are writable after | 3 s | 3.2 s | 3.2 s | not run | 5 s |

A first read in east of a file from europe is slower than in the baseline, because `close` now returns before the upload
is confirmed and the reader waits for that. Linux runs one create per directory and mount at a time, so the 8 threads of
west and europe queue behind each other's lookups in the shared directory: their p50 is 270 and 660 ms.

## Replaced results

| Case | Result | Goal |
|---|---|---|
| Synced appends to one file from 300 Go clients (`kivo bench append --api --clients 100 --rate 1800`) | 5,450/s, as offered; p50 41 / 43 / 82 | 5,000/s |

That run had a load average of 90 to 200. The best of the three runs at the peak rate on 24 cores had a save p99 of 199 / 200 / 248.

## A region fails at the peak rate, before `0eb41e2`

| Cores per region | Fault | Failed calls | Save p50 in the first second | Slowest save | Save p99 10 s later |
|---|---|---|---|---|---|
| 24 | The hub's nodes killed for 17 s, on `a06efdd` | 1,494 on two mounts* | 3,375 / 860 / 823 | 14.5 s | 6,717 / 418 / 322 |

\* Starved mounts lost their sessions. Before `0eb41e2` fixed that, so did 9 mounts at 132,000 requests/s, and 8 and 15 in
two cuts with `--cached-files`.

## The soak of `0a503b7`, by five minutes

| Minutes | 1–5 | 6–10 | 11–15 | 16–20 | 21–25 | 26–30 |
|---|---|---|---|---|---|---|
| Node resident size, MiB | 295 | 503 | 582 | 546 | 576 | 588 |
| Node heap after collection, MiB | 94 | 227 | 231 | 227 | 232 | 237 |
| of which Pebble's memtables | 59 | 136 | 168 | 168 | 168 | 168 |
| Node goroutines; descriptors | 571; 167 | 563; 160 | 552; 157 | 549; 165 | 545; 164 | 563; 167 |
| Mount heap; resident size, MiB | 14; 53 | 15; 55 | 15; 62 | 16; 59 | 17; 59 | 18; 68 |
| Mount goroutines; descriptors | 85; 25 | 90; 26 | 85; 25 | 66; 21 | 75; 23 | 85; 25 |

## Local locks, and the split of the large types

At `8e18ec4`, `flock` of a file used 2 s earlier took 0.65 / 0.68 / 0.61 ms, and up to 1.1 in two runs with CPU steal; of a new file, 0.09 / 0.08 / 0.08.

The split of the shard, the Raft host, the chunk replica and the mount's cache was timed against its parent (`e258263` and `8618998`; idle 32-core machine, three
alternating runs). The nodes' CPU time for the publisher mix had medians of 76.7 and 76.8 s. A save's p50 in east was 34.8–35.1 and 33.6–34.3 ms.
An append and a read of it went from 0.14–0.20 to 0.22–0.25 ms; that range of commits also has the ordering of the kernel's size. At `294cec6` it took 0.15–0.26.

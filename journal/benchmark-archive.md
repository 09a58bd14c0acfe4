# Measurements up to the first builds of version 4

This is the full record from which [the benchmarks](../docs/benchmarks.md) were shortened. It has the comparison with CephFS and GlusterFS, the runs of earlier
versions, and the figures whose driver is not in the repository. [Benchmark history](benchmark-history.md) has still older ones.

Round trips are 30 ms east–west, 70 ms east–europe and 80 ms west–europe. Triples are
east / west / europe, times are in ms unless stated, and missed goals are in bold. A *floor* is the network time that the operation cannot
avoid. Every read was compared with what was written. The machines are AMD EPYC virtual machines. *Before* a commit means that the measured
commit was not recorded, and that the figure was published in the named one.

The first table, [one spool](#one-spool), [new trees](#new-trees), the fractions of the peak on one machine, [snapshots](#snapshots), [backups](#backups) and [tenants](#tenants) were measured with version 4,
and the second table with version 3. All others are from version 2 or earlier unless they say otherwise, and understate the cost of `ls -l`, which now takes one more request for each entry.
File data is now colocated with shards, which the bandwidth figures precede.

## The main job

Dev clusters with one node and one FUSE mount per region, each on 8 cores of a 32-core machine that ran nothing else. A *save* is `open(O_CREAT)`, a write of 16 KiB
of new incompressible data, and `close`. Three runs of `620db9b` alternated with version 3 (`d137f2c`), and each cell is their median or their worst. The host took 0.02, 0.4 and 1.2 cores
during those three, and 0.6 to 1.3 during version 3's. The latency cases make a few calls per second, so their p99 is about their slowest call.

```sh
kivo bench CASE --warmup 10s --duration 10s    # with --size 16KiB for save, private-writes and shared-single-save
```

| Case | Call | Floor | Kivo: median | Worst | Version 3: median | Goal |
|---|---|---|---|---|---|---|
| `private-writes` | Save, p50 | 30 / 30 / 70 | 34 / 35 / 75 | **40 / 36** / 78 | 67 / 68 / 148 | 35 / 35 / 80 |
| | Save, p99 | | 37 / 37 / 78 | **86 / 75 / 123** | 70 / 69 / 149 | 39 / 39 / 91 |
| | Overwrite, p50 | 30 / 30 / 70 | 33 / 34 / 74 | **38 / 36** / 76 | 66 / 67 / 147 | 35 / 35 / 80 |
| | Open, append and close, p50 | 30 / 30 / 70 | 33 / 33 / 73 | **41 / 36** / 78 | 66 / 66 / 146 | 35 / 35 / 80 |
| `save` | Save, from four clients per mount, p50 | 30 / 30 / 70 | **36 / 37** / 77 | **46 / 46 / 87** | 68 / 68 / 148 | 35 / 35 / 80 |
| | The same, p99 | | **41 / 40** / 82 | **95 / 109 / 129** | 74 / 75 / 154 | 39 / 39 / 91 |
| `fsync` | Overwrite of 4 KiB and `fsync`, p50 | 30 / 30 / 70 | 33 / 34 / 74 | **38 / 40** / 79 | 65 / 66 / 146 | 35 / 35 / 80 |
| | The same, p99 | | 37 / 37 / 77 | **107 / 106 / 136** | 69 / 70 / 151 | 39 / 39 / 91 |
| `shared-single-save` | Save in a directory that all regions use, p50 | 70 / 90 / 140 | 73 / 93 / 146 | 74 / 94 / 147 | 148 / 188 / 188 | 80 / 103 / 150 |
| `shared-gallery` | The same after a listing and a lookup, p50 | 70 / 90 / 140 | 73 / 94 / 146 | 73 / 94 / 147 | 148 / 188 / 188 | 80 / 103 / 150 |
| `shared-lock` | Locked update of one region's file in such a directory, p50 | 30 / 30 / 70 | 34 / 35 / **94** | 35 / 35 / **95** | 99 / 100 / 239 | 40 / 40 / 85 |
| `private-log` | Unsynced append and a read of it, p50 | no trip | 0.4 / 0.4 / 0.4 | 0.4 / 0.4 / 0.4 | 33 / 33 / 74 | 1 |
| `reads-amid-saves` | Read beside about 110 creates/s in its directory, p50 | no trip | 1.6 / 1.6 / 1.6 | 4.8 / 4.4 / 4.2 | rate not held | 20 |

A warm open, read and close takes 0.20 at p50 (`b698114`). That figure and the next table are from one thread per region in a closed loop, whose driver is not in the repository.

Each cell below is the worst of three runs of `d393ce7` († `50bfb38`, ‡ `de3deb3`, § `e20b826`), which alternated with version 2 (`4f320e9`).

| Case | Floor | Version 3 | Version 2 | Goal |
|---|---|---|---|---|
| Save, `fsync` and rename, p50 | 60 / 60 / 140 | **107 / 107 / 227** | **72 / 72** / 151 | 69 / 69 / 161 |
| Overwrite of a file that another region reads, p50† | | 66 / 127 / 147 | 35 / 95 / 74 | |
| Append of 4 KiB and `fsync`, p50§ | 30 / 30 / 70 | 33 / 33 / 73 | 33 / 33 / 73 | 35 / 35 / 80 |
| The same with 64 threads per region, per second§ | 5,180 | **4,312** | **4,292** | 4,400 |
| Files per second into one shared directory, 8 threads per region§ | | **34** | 277 | 250 |
| Open, append and close of one shared file, per second§ | | **27** | **34** | 35 |
| First read of a file just saved in another region, p50† | | 37 / 18 / 2.7 | 37 / 18 / 2.5 | |
| `flock` in a directory where one region locks, p50‡ | no trip | 0.8 / 0.8 / 0.7 | 0.6 / 0.7 / 0.7 | 1 |
| The hub is cut off: a save in its directories completes after | 3 s | 3.4 s | 3.2 s | 5 s |

Linux runs one create per directory and mount at a time, and in a shared directory each waits for its commit. So one mount adds 10 to 14 files per second to a shared directory, with any number of threads.

### Other file systems

The closed-loop driver on the same kind of machine, one run each. Each region is a network namespace, and packets are delayed between them (MTU 60,000). Kivo is `1cbe720`. CephFS 16 has three copies and each
region's directory pinned to its own metadata server. GlusterFS 10 has three replicas; *tuned* adds its metadata caches.
The CephFS and default GlusterFS runs had CPU steal. SeaweedFS did not finish, and JuiceFS was not run. Times are p50.

| Case | Kivo | CephFS | GlusterFS | GlusterFS, tuned |
|---|---|---|---|---|
| Save | 33 / 33 / 73 | 3 / 3 / 5, not durable | 509 / 660 / 654 | 429 / 488 / 489 |
| Save, `fsync` and rename | 67 / 67 / 147 | 158 / 168 / 150 | 816 / 1,069 / 982 | 785 / 895 / 895 |
| `fsync`, 64 threads per region, per second | 4,551 | 1,108 | 948 | 1,213 |
| Files per second into one shared directory | 286 | 11 | 13 | 13 |
| Appends per second | 45 | 10; lost 24 of 178 | 2.7 | 2.8 |
| First read | 69 / 34 / 74 | 784 / 439 / 810 | 357 / 246 / 83 | 143 / 82 / 163 |
| Stale reads after an overwrite | 0 | 0 | 14 of 21 | 32 of 32 |
| Warm open, read and close | 0.17 | 74 / 2.1 / 2.1 | 286 / 245 / 245 | 0.09 |
| One large file, MB/s | 573 / 625 / 483 | 102 / 99 / 99 | 15 / 14 / 14 | 189 / 164 / 161 |

CephFS saves faster because its `close` waits for nothing, so losing the region loses the file. Tuned GlusterFS has a faster
warm read, from a cache that returned stale data after every overwrite.

## Write leases and locks

Mounts of a dev cluster on an idle 32-core machine, with one Python process per region. Times are p50, and each run alternated with version 1 (`4b00084`).

| Case | Kivo | Version 1 | Goal | Commit and runs |
|---|---|---|---|---|
| Save of 16 KiB | 34.1 / 34.1 / 73.9 | 34.1 / 34.1 / 73.6 | no slower | `e744e89`, worst of three |
| Overwrite in an owned directory | **34.2 / 34.0** / 73.5 | 33.3 / 33.2 / 73.5 | no slower | the same |
| `flock` of a file that the regions lock and write in turn: east, west, europe | 106 / 97 / 178 | 105 / 97 / 177 | no slower | the same |
| The same in the reverse order | 65 / 138 / 178 | 65 / 137 / 177 | no slower | the same |
| `flock` of a file that this mount used 2 s earlier | 0.73 / 0.71 / 0.76 | 33 / 33 / 72 | 1 | `294cec6`, worst of three |
| `flock` of a new file | 0.09 / 0.10 / 0.10 | 32 / 33 / 73 | 5 | the same |
| Synced appends at 5,400/s (`kivo bench append --api --clients 100 --rate 1800`) | 33.9 / 34.1 / 74.1 | 34.3 / 34.6 / 74.6 | no slower | `8e18ec4`, the one of three without CPU steal |
| A lock that another mount of the region has just used, on an idle 8-core machine | 1.3 | 66 / 66 / 146 | 5 | `2be9f3d` |

## Ownership

Dev cluster on a shared 32-core machine with a load average near 100, one run each, before `e003491`.

| Case | Result | Goal |
|---|---|---|
| Writers move to another region, with 10% of writes from elsewhere; 3 to 150 writes/s, 2 to 100 directories | owned there after 4.3–6.1 s; no failed call; siblings stay | 10 s |
| The same at 2,100 writes/s, with none from elsewhere | 2.9–3.3 s | 10 s |
| Slowest save across a forced handoff, in virtual time | 60–270, including the save itself | pause ≤ 300 |
| One spool, 300 processes, 5 minutes: even load, and bursts that rotate every 0.1 and 1 s | 0 moves; every job claimed once | ≤ 2 moves |
| Bursts that rotate every 10 s (300 clients in 6 processes), against a pin to the hub | 5 moves, then the hub; p50 within 4%, p99 up to 47% higher | ≤ 10% slower |
| Rename of a tree of 200,000 files across shards, from west | 74 | constant |
| Largest shard ÷ mean: date and hashed trees; renames out of one `tmp` directory | 1.1–1.3; **15.6** | ≤ 2 |

The spool is `kivo bench spool --api --clients 100 --processes 100 --rate 20 --duration 5m --rotate 1s`.

## Shared directories

All three regions work in one directory at once, and retain its lease, so a commit's floor is 70 / 90 / 90.
Mounts of a dev cluster on an idle 32-core machine, with Python processes in closed loops and files of 9 KB; that driver is not in the repository.
`kivo bench save-shared` and `kivo bench spool` are its open-loop equivalents. Each cell is the worst of three runs of 20 s after 10 s of warm-up.
Kivo is `2593f48`, and two of its runs had CPU steal. Version 1 (`4b00084`) ran earlier on another such machine, once with CPU steal.

| Case | Kivo | Version 1 | Goal |
|---|---|---|---|
| Save, 8 processes per mount, p50 | 78 / 99 / 99 | 34 / 269 / 590 | 80 / 103 / 103 |
| The same, p99 | 89 / 110 / 111 | 39 / 375 / 813 | 91 / 117 / 117 |
| The same, saves per second | 101 / 80 / 80 | 229 / 30 / 14 | |
| Listing while each region adds 2 files per second, p50 | 3.8 / 3.3 / 3.4 | 3.6 / 37 / 78 | 5 |
| First read of a new file there, p50 | 3.5 / 3.5 / 3.6 | 3.7 / 37 / 78 | 5 |
| `mkstemp`, write, `close` and `rename`, p50 | 225 / 286 / 286 | 100 / 164 / 364 | 300 |
| 150 `stat` calls in 5 packages, one of which west replaces every 3 s, p99 | **400 / 229 / 361**; 129 / **162 / 186** without CPU steal | 1,565 / 102 / 4,953 | 150 |
| `ls -l` of 1,000 new files from europe, while west adds 3 per second | **1,122**; 709 without CPU steal | 6,270 | 1,000 |
| Spool at 2 jobs/s per mount: delivery, p50 | 78 / 100 / 99 | 34 / 67 / 174 | 91 / 117 / 117 |
| Claim, p50 | 78 / 99 / 99 | 34 / 67 / 147 | 91 / 117 / 117 |
| Spool at 4 jobs/s per mount: delivery, p50 | 96 / 108 / 106 | 35 / 71 / 219 | no backlog |
| Share of the claims, %, lowest for each region | 35 / 27 / 32 | 81 / 12 / 2 | 20 each |
| Save in an owned directory, where each other region looks up 4 names every 4 s, p50 | 35.6 / 35.3 / 75.1; 34.7 / 34.6 / 74.3 without CPU steal | 36.5 / 36.4 / 76.4; 34.2 / 34.2 / 73.8 without CPU steal | unchanged |

The hub pays for the others' local lookups: its writes in a shared directory take 70 ms instead of 30.

The same kind of machine at `294cec6`, worst of three runs that alternated with version 1:

| Case | Kivo | Version 1 | Goal |
|---|---|---|---|
| `kivo bench save --size 16KiB --rate 50`, p99 | 38 / 38 / 77 | 38 / 37 / 77 | 39 / 39 / 91 |
| The same during `kivo bench bulk --rate 0.3`, p99 | **53 / 58 / 97** | 149 / 153 / 115 | unchanged |
| Listing 20,000 names again after each new file, from west; from europe, p50 | 13; 13 | not measured | |

## One spool

Commit `76b47db` on an idle 32-core machine. 900 clients each deliver, list and claim 1.7 jobs per second, for 20 s through mounts and 12 s through the Go API.
The Go API's spool also holds 5,000 imported jobs. The floors of a delivery and a claim are 70 / 90 / 90; through a mount, their p99 cannot be below 181 / 260 / 260.

```sh
scripts/peak.py --workload spool --clients 300 --rate 500 --warmup 10 --duration 20
scripts/peak.py --workload spool --clients 300 --rate 500 --warmup 7 --duration 12 --api -- --processes 6 --concurrency 16
```

| | Mounts, one run | Go API, worst of three | Goal |
|---|---|---|---|
| Jobs delivered; claimed per second | 1,493; **1,448** | 1,507; 1,497 | 1,500 |
| Delivery, p50 | 129 / 173 / 135 | 85 / 107 / 107 | |
| Delivery, p99 | **608 / 763 / 689** | **129 / 163 / 179** | 91 / 117 / 117 |
| Claim, p50 | **94** / 115 / 111 | 86 / 107 / 107 | 91 / 117 / 117 |
| Claim, p99 | **474 / 578 / 469** | **127 / 157 / 153** | 91 / 117 / 117 |
| Lost claim, p50; p99 | 85 / 116 / 112; **772 / 811 / 667** | 44 / 53 / 103; **122 / 200 / 206** | 91 / 117 / 117 |
| Share of the claims, % | 34 / 33 / 33 | 33 / 34 / 33 | 20 each |

## New trees

The first scan of a tree that another region has just published, while old releases are being removed. Mounts of a dev cluster on an idle 32-core machine.
Each cell is the worst of three runs, of `620db9b` in the first row and `df30cba` in the second, with under 10 scans per region. The goal is a p99 of 300. The round trips are fixed, and each file adds about 1.5 ms of local work.

| Command | Files | p50 | p99 |
|---|---|---|---|
| `kivo bench published-link --warmup 10s --duration 10s` | 32 | 132 / 178 / 128 | **669 / 572 / 540** |
| `kivo bench published-tree --directories 60 --rate 4 --duration 14s` | 236 | 420 / 403 / 509 | **487 / 575 / 537** |

## Caches and everyday programs

Mounts of a dev cluster on a shared 32-core machine, so the times are upper bounds. At a load average of 15 to 27, worst of three runs, before `58466e9`:

| Case | Result | Goal |
|---|---|---|
| Warm `stat`; missing name, p50 | 2.0 µs; 1.7 µs | 10 µs |
| Warm open, read and close, against an in-memory FUSE daemon (`go test ./internal/mount -run '^$' -bench WarmRead`) | 0.55× (74 µs) | 1.5× |
| `find`, 4,940 files in 394 directories, from europe: cold; warm | 1.4 s; 0.21 s | |
| `git status` of that tree, from west: cold; warm | 1.3 s; 0.29 s | |

At a load average of 90 to 200, before `a8c1073`:

| Case | Result | Goal |
|---|---|---|
| Publishing a volume of a million files through CSI | 116–275 | 1 s |
| 1.5 GiB file: write; read; random 4 KiB read, p50 | 277 MB/s; 564–786 MB/s; 2.0 | |
| 100,000 appends of 200 bytes; reading the file in europe | 8.0 s; 219 | |

In virtual time, where trips are exact and CPU time is free, with `go test ./client -v -run TEST`:

| Case | Result | Test |
|---|---|---|
| Save of a new file right after a user of its volatile directory has died | two trips | `TestSaveOfANewFileWaitsForNoDeadUserOfItsDirectory` |
| `stat` of a new 16 KiB file right after its `close`, against a file of one byte, for each pair of regions | at most 0.1 ms longer | `TestReaderWaitsNoTripForTheConfirmationOfAnUpload` |
| Listing a busy directory of 3,000 names again | 1 request, under 500 bytes | `TestListingABusyDirectoryAgainCostsWhatChanged` |
| 16 KiB save from europe while the same client writes a large file | 70 | `TestSmallSaveDoesNotQueueBehindStreamsOfItsClient` |

Bulk transfers:

| Case | Result | Goal |
|---|---|---|
| 16 KiB saves from east concurrently with bulk uploads, on a 400 Mbit/s link with a 10 ms FIFO: p50; p99 (`4dc0b0e`, 18 runs, load average of 90 to 200) | **34–41; 48–66**, against 33–35; 35–38 alone | unchanged |
| `kivo import` with verification, on an otherwise idle machine, three runs, before `cad64ab`: files up to 1 KB from west; from europe; files of 10 KB from west | 48,700–52,300/s; 45,400–48,700/s; 21,300–23,000/s | 20,000/s |

The cost of a mount, at a load average of 35 to 105, with the binary of `make build`, before `e2f3c19`:

| Case | Result | Goal |
|---|---|---|
| Idle mount with its supervisor, sum of resident sizes, three mounts | 25.7–26.3 MiB | 30 MiB |
| CPU time of an idle daemon; of its supervisor | 2.6; 0.25 ms per second | |
| CPU time of the daemon per 10 KiB save, at 18 per second | 1.5 | |
| Lock and unlock by the mount that locked last, p99 | 0.37 / 0.36 / 0.41 | 1 |
| `ls -f \| head`; `ls -f`; `ls -l`, of a million entries, from west, once | 128; 1.1 s; 32 s | |
| WordPress from west: median of 140 warm pages against local disk, three runs; first page on a new mount | **1.20–1.46×**; 1.0–4.6 s | 1.2× |

About 11 MiB of an idle mount are private; the rest are shared pages of the binary. If the page cache holds the binary in huge pages, as it
can after a plain `go build` with cgo, the kernel maps more of it, and the sum is 56 to 64 MiB.

## Real programs

Each program runs under `strace` from all regions at once, every 2 s: in a directory of its region, and in one that all regions list and write. The goal is
one commit per durable call, and no wait in any other. Commit `00d8bd9`, medians of 7 runs. The round trips are tripled, so the machine's load (average 130 on 32 cores) matters little.

```sh
scripts/trace/trace.py --wordpress DIRECTORY --verbose
```

*Trips* is the time waited, in round trips to the nearest region. A commit is 1 in an owned directory, and up to 2.3 / 3 / 1.3 in a shared one.
A `chmod` to the current mode counts as durable and takes none. In the shared directory, `git`, `tar`, `unzip` and `rsync` each work in a subdirectory of their own.

| Program | Durable calls | Owned: trips | Other calls that waited | Shared: trips | Other calls that waited |
|---|---|---|---|---|---|
| WordPress 6.1: a page, with its code in the volume | 0 | 0.0 / 0.0 / 0.0 | 0 | 0.0 / 0.0 / 0.0 | 0 |
| WordPress: an upload, saved in five sizes | 10 | 5.3 / 5.4 / 5.1 | 0 | 16.3 / 18.0 / 6.6 | **2 / 2 / 0** |
| PHP session, new | 1 | 1.0 / 1.1 / 1.0 | 0 | 4.8 / 6.2 / 2.6 | **1 / 1 / 1** |
| PHP session, changed | 1 | 1.0 / 1.1 / 1.0 | 0 | 3.5 / 4.1 / 2.3 | **1 / 1 / 1** |
| PHP session, unchanged | 1 | 1.1 / 1.1 / 1.0 | 0 | 3.5 / 4.2 / 2.4 | **1 / 1 / 1** |
| `tempnam`, write, `chmod`, `rename` | 4 | 4.3 / 4.3 / 4.1 | 0 | 11.5 / 13.5 / 5.3 | **0 / 1 / 0** |
| A log line: open, append, close | 1 | 1.1 / 1.1 / 1.0 | 0 | 3.3 / 3.1 / 1.3 | **1 / 0 / 0** |
| The same under `flock` | 1 | 1.9 / 1.1 / 1.0 | **1 / 0 / 0** | 6.4 / 6.7 / 3.5 | **1 / 1 / 1** |
| Maildir: deliver by `link`, list, read, move to `cur` | 5 | 5.5 / 5.4 / 5.2 | 0 | 8.2 / 10.6 / 7.9 | **0 / 1 / 1** |
| `git checkout` of 3 changed files | 16 | 17.2 / 17.1 / 16.6 | 0 | 17.3 / 17.4 / 16.5 | 0 |
| `tar -x` of 6 files in 3 directories | 21 | 20.6 / 20.9 / 19.7 | 0 | 23.4 / 24.5 / 20.4 | 0 |
| `unzip` of them | 21 | 19.3 / 19.6 / 18.7 | **1 / 1 / 1** | 22.2 / 24.0 / 19.4 | **1 / 1 / 1** |
| `rsync -a` of them | 47 | 48.4 / 49.0 / 46.5 | **4 / 4 / 4** | 48.0 / 49.6 / 43.9 | **1 / 1 / 1** |

The other calls are of four kinds:

- `flock` where several regions lock takes a commit, and a handover if another region locked that file last.
- The first use of a new directory in another shard waits for one more commit.
- `stat` in a shared directory waits for another region's change that is in flight.
- A lookup takes a trip where reads are too rare for a retained lease, as in this Maildir's `tmp`.

The same call sequences under load, on a dev cluster alone on 32 cores (`00d8bd9`, worst of three runs). The floor of a commit is 30 / 30 / 70, or 70 / 90 / 90 when
shared, and the goals are 1.15 times that at p50 and 1.3 times at p99. A cell has about 30 requests per run, so its p99 is the slowest one.

```sh
kivo bench programs --rate 10 --warmup 12s --duration 20s    # and programs-shared
```

| Request | Commits | Owned, p50 | p99 | Shared, p50 | p99 |
|---|---|---|---|---|---|
| `log` | 1 | 33 / 33 / 73 | **60** / **62** / 82 | 75 / 95 / 95 | **175** / **222** / **182** |
| `php-session` | 1; shared 2 | **35** / **35** / 75 | **45** / **42** / **95** | 148 / 188 / 188 | **202** / **246** / 198 |
| `untar-file` | 2 | 67 / 67 / 147 | **79** / **85** / **221** | 147 / 188 / 188 | **218** / **346** / **386** |
| `tempnam` | 4 | 135 / 135 / 297 | **183** / **199** / **530** | 296 / 382 / 378 | **410** / **572** / **562** |
| `rsync-file` | 5 | 168 / 169 / 371 | **201** / **202** / **739** | 369 / 474 / 474 | **528** / **707** / **620** |
| `maildir` | 5 | 171 / 172 / 375 | **258** / **347** / **518** | 375 / **537** / **649** | **564** / **826** / **970** |
| `wordpress-upload` | 5 | **194** / **191** / **421** | **242** / **234** / **473** | **525** / **544** / **521** | **587** / **644** / **604** |

### Copying and removing a tree

`kivo cp`, `sync` and `rm` on the europe mount, in the same runs. The tree is `src/cmd` of Go 1.26: 4,355 files in 710 directories, 52 MiB.
East and west have read every file before it is replaced or removed. The goal is 5 s for 3,000 files.

| Command | Seconds |
|---|---|
| `kivo cp -rT $(go env GOROOT)/src/cmd mnt/europe-0/site`: new; replacing every file | 2.5; 2.4 |
| `kivo sync` with no change | 1.7 |
| `kivo cp -r` within the volume; to a local disk | 4.1; 1.8 |
| `kivo rm -r` | 1.8 |

## An eighth of the peak on one machine

`scripts/peak.py --clients 42` offers 8,250 requests/s through 126 mounts, on 32 cores that ran nothing else, with the data on `tmpfs`. Each figure is one run of `9e08fc0`
with one-trip creates, and none had an error or a wrong answer. The journal explains the misses, which are waits for Linux's directory and rename locks.

| p99 | Mounts: `--duration 420` | Go API: `--duration 30 --api --churn 0 -- --processes 6` | Goal |
|---|---|---|---|
| Save | **41 / 41** / 81 | 38 / 37 / 77 | 39 / 39 / 91 |
| Save in a shared directory | **140 / 184 / 246** | 77 / 98 / 151 | 91 / 117 / 182 |
| Delivery to the spool | **240 / 300 / 288** | 77 / 98 / 98 | 91 / 117 / 117 |

The seventh minute is as fast as the second: the median second has a save p99 of 40 / 40 / 80 in both, and the nodes use 5.0 cores.

### The hub's loss and return

`--scenario hub-loss --churn 3m --duration 60`. Each mount has 5,000 cached files and 5 held locks. No call failed, and no lock was lost.

| Phase | Operations completed per second | Save p99: median second | Worst second |
|---|---|---|---|
| Before | 9,100 | 40 / 40 / 79 | 46 / 43 / 82 |
| The first 10 s after the kill | 8,610 | 247 / 95 / 97 | 3,506 / 1,020 / 1,016 |
| The next 15 s; the floors are 110 / 80 / 80 | 8,640 | **185** / 93 / 92 | 336 / 100 / 168 |
| The first 10 s after the restart, with the failback | 8,797 | 234 / 72 / 162 | 354 / 226 / 232 |
| The next 15 s | 9,013 | 42 / 41 / 81 | 76 / 43 / 87 |

While the hub is down, each lookup of its mounts takes a trip, so their renames queue: deliveries from east have a p99 of **2 to 4 s**.

### A region is cut off

`--scenario region-cut --fault-seconds 20 --duration 52` (`f972709`, whose saves take two trips). No call failed in east or west, whose saves had a p99 of at most 190 in any second.
Their shared directories waited up to 3.6 s for europe's lease. Europe's calls failed, and its save p99 was back 7 s after the link was.

### Overload

`--scenario overload --fault-seconds 30 --duration 70 -- --spool-concurrency 16` offers four times the rate, which saturates the clients' cores. No call failed.

| Phase | Operations completed per second | Save p99: median second | Slowest operation, in the spool, s |
|---|---|---|---|
| Before | 9,137 | 40 / 40 / 80 | 0.4 |
| The last 20 s of the surge | 34,178 | 135 / 128 / 173 | 23 |
| The next 10 s | 13,466 | 41 / 44 / 81 | 24 |
| The 20 s after those | 10,974 | 41 / 41 / 81 | **18** |

The spool misses the goal of 10 s, because a mount cannot rename that often. Without `--spool-concurrency`, the waiting renames fill each client's workers,
and saves were back only **21 s** after a surge of 25 s (`f972709`).

## A third of the peak on one machine

`scripts/peak.py --warmup 12` offers 22,000 requests/s through 336 mounts, on 32 cores, with files of 10 KiB on `tmpfs`. Commit `c88c924` sustains that rate for ten minutes with no
growing backlog, **but misses every goal**. Nodes, mounts and load use 27 to 29 cores. No run had an error or a wrong answer.

| | `--duration 600`, one run | `--duration 30`, best and worst of three | Goal |
|---|---|---|---|
| Cores that the host took | 0.3; 1.1 in the first minute | 0.1; 1.5 | |
| Save, p50 | 51 / 50 / 91 | 41 / 41 / 81; 49 / 48 / 89 | 35 / 35 / 80 |
| Save, p99 | 199 / 197 / 240 | 66 / 65 / 106; 94 / 83 / 124 | 39 / 39 / 91 |
| The same in the median second of minute 1; of minute 10 | 245 / 236 / 284; 77 / 71 / 111 | | |
| Save in a shared directory, p99 | 323 / 345 / 458 | 164 / 209 / 296; 203 / 228 / 358 | 91 / 117 / 182 |
| Delivery to the spool, p99 | 996 / 1,297 / 1,030 | 306 / 367 / 391; 375 / 417 / 439 | 91 / 117 / 117 |
| Nodes, µs per offered request | 461 | 404; 421 | 150 |
| Daemons, µs per offered request | 614 | 548; 592 | |

## Scale

On 24 cores per region **the peak rate does not hold for ten minutes**: see [longer runs](#longer-runs-at-the-peak-rate). For 15 s it does, and
on 48 cores so do twice that rate and the peak rate without the hub. **No run met the goal of a p99
within 1.3 times the floor**, and the peak rate needs small files on these machines.

Machines with 8 cores in three sites, with `kivo init --shards 24` and a nearly empty volume. 1,008 mounts, each with
its own load process, run on 24 client hosts, or on 42 for the 48-core clusters. The load is the publisher mix
with three spools of 336 mounts each. On each of 24 hosts:

```
kivo bench publisher --config client.yaml --region east --mount-each /mnt/bench --clients 42 --processes 42 --rate 2750 \
    --size 10KiB --spools 3 --churn 3m --warmup 12s --duration 15s --run-id peak --start-at - --json    # --metrics on one host per region
```

Except for the longer runs, each row is one run of 12 to 20 s unless stated, on commits `0a503b7` to `471293d`, whose churn killed no mount. No run had a wrong answer, a failed call or a
takeover of a live region, except where stated. *Server requests* exclude cache hits and chunk transfers.

The machines' tunnels take 2 cores of a busy node and limit it to about 150 MB/s. They also put the goal out of reach: a save needs one
trip between sites and two within one, and bare TCP takes:

| p50; p99 | Client to node | East–west | East–europe | `fsync` of 4 KiB |
|---|---|---|---|---|
| Idle | 2.9; 5.7 | 30.6; 33.1 | 70.6; 72.7 | 1.0; 2.3 |
| During the worst peak run | 4.3; 19 | 35; 48 | 73; 85 | 1.0; 6.0 |

### Longer runs at the peak rate

24 cores per region, with `--duration` as below. A mount is killed about every 1.5 s. Each row is one run, and requests that never started count with their wait.
Neither run had a wrong answer. Nodes used 3.2 to 4.6 of their 8 cores, about **530 µs** per offered request (goal 150).

| Duration | Commit | Durable/s | Never started | Save p50 | Save p99 (goal 39 / 39 / 91) | Delivery by rename, p50 |
|---|---|---|---|---|---|---|
| 180 s | `cc04e6b` | 15,100 | 0 | 97 / 87 / 118 | **2,519 / 13,795 / 2,529** | 318 / 287 / 286 |
| 600 s | `aa169df` | **11,300** | **3.3 million** | 80 / 78 / 118 | **264 / 236 / 263 s** | 261 / 310 / 318 |

In the long run a backlog formed within three minutes, and did not drain. Its last minute also filled the nodes' disks, and 293,360 calls failed; those sampled had `ENOSPC`.

### Latency against load

| Cores per region | Offered requests/s | Server requests/s | Durable/s | Save p50 | Save p99 (goal 39 / 39 / 91) |
|---|---|---|---|---|---|
| 24 | 4,000 | 6,800 | 920 | 44 / 45 / 86 | 63 / 59 / 101 |
| 24 | 16,000 | 18,100 | 3,770 | 46 / 45 / 87 | 81 / 67 / 111 |
| 24 | 33,000 | 33,400 | 7,840 | 48 / 47 / 90 | 114 / 97 / 132 |
| 24 | 50,000 | 48,000 | 11,700 | 51 / 51 / 95 | 149 / 133 / 217 |
| 24 | 66,000: the peak, worst of three runs | 61,900 | 15,400 | 71 / 77 / 110 | 224 / 242 / 272 |
| 24 | 100,000 | 84,300 | 18,900 | 119 / 101 / 170 | 3,410 / 752 / 950 |
| 24 | 132,000 | 98,400 | 23,700 | 409 / 284 / 352 | 4,792 / 2,427 / 6,423 |
| 16 | 66,000 | **59,400** | **14,600** | 166 / 148 / 163 | 661 / 646 / 437 |
| 48 | 66,000 | 61,600 | 15,400 | 50 / 48 / 88 | 113 / 108 / 141 |
| 48 | 132,000, from 2,016 mounts on six spools | 126,100 | 30,300 | 89 / 74 / 122 | 1,617 / 396 / 822 |
| 48 | The same, with `--upload-directories 2` | 119,800 | **29,000** | 92 / 73 / 112 | 7,635 / 2,290 / 317 |
| 24 | 66,000, with the hub's nodes down | 82,900 | **10,000** | 6,816 / 264 / 1,632 | 22,413 / 17,908 / 16,384 |
| 48 | 66,000, with the hub's nodes down | 63,100 | 15,500 | 167 / 103 / 99 | 497 / 214 / 182 (floors 140 / 80 / 80) |

At 100,000 and 132,000 goodput still rises, and no region lease or session expires. The slowest client hosts are saturated there, and
62 and 79 recalls waited for a mount's lease to end.

Without `--size`, saves have a median of 10 KB and a p90 of 150 KB, and one request in 5,000 saves 64 MiB. The links are then the limit, and in the last row also the client hosts' CPU.

| Nodes per region | Offered requests/s | Server requests/s | Durable/s | Written MB/s | p50 of saves up to 256 KiB | Their p99 |
|---|---|---|---|---|---|---|
| 3 | 8,000 | 10,200 | 1,870 | 206 | 48 / 48 / 89 | 124 / 307 / 183 |
| 3 | 16,000 | 17,700 | 3,720 | 364 | 57 / 55 / 110 | 185 / 161 / 326 |
| 12 | 33,000 | 32,700 | 7,780 | 814 | 59 / 51 / 99 | 216 / 153 / 464 |
| 12 | 66,000 | **56,900** | **14,100** | 1,325 | 146 / 99 / 175 | 7,635 / 2,951 / 5,341 |

### Spools and small fsyncs at the peak rate

All 1,008 mounts write 4 KiB and `fsync`, 3,000 times per second in all. Each spool takes 440 jobs per second. Linux runs one rename
between directories per mount at a time, so a mount in europe is busy with them most of the time, and they queue. **Every p99 misses.**

| | Floor | 24 cores, worst of three runs | 48 cores | 24 cores, one spool for all mounts |
|---|---|---|---|---|
| `fsync`, p50 | 30 / 30 / 70 | 55 / 58 / 94 | 41 / 41 / 82 | 45 / 44 / 97 |
| `fsync`, p99 | | 183 / 211 / 242 | 96 / 92 / 138 | 406 / 534 / 371 |
| Delivery by rename, p50 | 30 / 60 / 140 | 74 / 179 / 736 | 58 / 114 / 348 | 15,295 / 11,624 / 6,656 |
| Delivery by rename, p99 | | 327 / 2,527 / 7,680 | 199 / 437 / 2,355 | 32,883 / 26,083 / 16,663 |

One spool cannot take 1,320 jobs per second: its backlog grows, and the run completes 13,500 durable operations per second.

### A region fails at the peak rate

`--cached-files 5000 --held-locks 2`, without churn. The goals are no failed call or lost lock, every subtree writable within 5 s, and a
p99 within 1.3 times the new floors after 10 s. **The last two are missed** in every run: requests that are due during the stall queue up
on a cluster that has little to spare. No held lock was lost.

| Cores per region | Fault | Failed calls | Save p50 in the first second | Slowest save | Save p99 10 s later |
|---|---|---|---|---|---|
| 48 | The hub's nodes killed for 22 s | 0 | 2,982 / 791 / 733 | 5.7 s | 1,729 / 1,540 / 229 |
| 24 | The same for 17 s | 0; durable operations fell to 9,150/s | 4,391 / 1,262 / 1,065 | 39 s | 27,918 / 27,787 / 27,394 |
| 24 | Europe's nodes killed for 17 s | 0 | 77 / 66 / 3,211 | 10.2 s | 618 / 1,311 / 3,113 |
| 24 | Europe cut off for 6 s, without `--cached-files` | 0 | 75 / 80 / 7,373 | 13.6 s | 2,621 / 455 / 6,521 |
| 24 | The hub cut off for 6 s, later in that run | 0 | 7,832 / 868 / 1,442 | 27 s | 15,598 / 4,817 / 1,909 |

Before `0eb41e2`, CPU-starved mounts could lose their sessions and fail calls: 9 mounts did at 132,000 requests/s, and up to 15 in a fault
with `--cached-files`. A cut that is longer than the 10 s session fails the calls of that region, by design.

No mount sent more than 53 revalidation requests in a run, which covers leaving its region and returning. That is about 9 per node
and move on 24 cores, and 4 on 48 (goal 10); they were not counted per node.

![Save latency while the hub's nodes are killed](region-failure.svg)

## Bandwidth

Commit `7f13824` on machines with 6 cores, a third of them in each of three sites. Each machine runs a node and 12 clients
of the Go API. With all machines sending at once, plain TCP delivered 198 to 387 MB/s to each (median 270), and their disks wrote 0.6 to 2.4 GB/s.
Every file has 267 KB, 90% are deleted after 10 s, and the rest are read back. Each row is one run, and none had an error or a wrong answer.

```
kivo bench save --config client.yaml --region east --size 267KB --rate 195 --delete 0.9 --duration 70s --clients 12 --concurrency 64    # on each machine
```

| 60 nodes with 8 GiB disks, 70 s | Result | Goal |
|---|---|---|
| Acknowledged writes | 3,130 MB/s, all that was offered | 3,000 MB/s |
| Save p50; p99 | 209 / 168 / 211; 3,664 / 2,529 / 2,087 | |
| Written to each node; most disk in use | about 12 GB; 5.8 to 6.6 GB | collection keeps up |
| Node CPU | 1.3 cores, or 8 s per GB stored | |

Under overload (`--rate 480 --concurrency 32`, 25 s, 32 GiB disks), goodput is the bytes that the nodes stored, divided by three. The four smaller clusters ran concurrently.

| Nodes | Offered MB/s | Goodput MB/s | Per node of a region | Share of each node's TCP rate: lowest; median (goal 80%) |
|---|---|---|---|---|
| 3 | 384 | 282 | 282 | 102%; 113% |
| 9 | 1,153 | 808 | 269 | **78%**; 97% |
| 18 | 2,307 | 1,282 | 214 | **46%; 79%** |
| 30 | 3,845 | 2,096 | 210 | **45%**; 81% |
| 60 | 7,690 | 3,956; 3,907 in a second run, only partly read back | 198 | **37%; 72%** |

By file size, on nine other machines with TCP rates of 287 to 358 MB/s (`58466e9`):

| Files | Offered MB/s | Goodput MB/s | Share of each node's TCP rate: lowest; median |
|---|---|---|---|
| 267 KB | 1,153 | 704 | **64%; 71%** |
| 64 MiB (`kivo bench bulk`) | 1,329 | 863 | **76%**; 87% |
| 10 KB median, 150 KB p90, 6,300 saves/s | 572 | all that was offered | |

Shares can exceed 100%, because a node's own clients need no link to it, and the TCP rates were taken on all 60 at once.

### Chunk index and repair at 40 TB

The measurements are from before `d1b928d`. The right column is **extrapolated** to 150 million chunks on 20 nodes per region: 7.5 million chunks and 2 TB per node.

| | Measured | Extrapolated, per node |
|---|---|---|
| Index on disk (`go test ./internal/chunk/chunkstore -bench Index -benchtime 8000000x`, 8 machines) | 98–102 bytes per chunk | 750 MB |
| Heap, with the 128 MiB index cache | 153–157 MiB | the same |
| Opening the store; random lookup | 0.3–2.1 s; 15–29 µs | the same |
| Refill of an empty store from other regions, start included: 2.4 GB of 267 KB chunks; 0.9 GB of 10 KiB | 145 MB/s; 10,000 chunks/s | 3.8 hours |
| Catching up after an hour's outage at 3 GB/s | | 1 hour, if the links have that much to spare |
| One scrub; one sweep, at their rate limits | | 17 hours; 150 s |
| Rebuilding a corrupt index, which reads all segments at 1 GB/s | | 35 minutes |

## Namespace size

Two 8-core machines with 32 GiB per region, and 16 shards, before `8f061d2`. The volume has 150 million files of 16 bytes with names of
29 bytes, in 147,000 directories. A second cluster on the same machines has the same directories with 4 files each. From each region:

```
kivo populate --config client.yaml --files 50000000 /load-REGION
kivo bench namespace --config client.yaml --region REGION --population /load-east --population /load-west --population /load-europe \
    --clients 8 --processes 2 --rate 1500 --size 10KiB --delete 0.95 --warmup 10s --duration 30s
```

The load is 40% saves, and 60% reads, `stat` calls and missing names that are uniform over all files. It began 29 minutes after the last
file was created. Latencies are medians of 12 alternating runs (four with `--delete 0.8`), in ms for east / west / europe.

| | 150 million files | Small volume | Difference (goal 10%) |
|---|---|---|---|
| Save p50 | 40.5 / 39.0 / 80.2 | 41.0 / 39.1 / 80.5 | none |
| Save p99 | 76 / 68 / 101 | 69 / 65 / 103 | **+11%** / +4% / −3% |
| Save p99, worst run | 125 / 2,783 / 228 | 93 / 102 / 111 | |
| Cold read p50 | 7.1 / 5.9 / 7.0 | 6.8 / 5.1 / 5.5 | |
| Cold read p99 | 19.6 / 15.4 / 17.7 | 17.5 / 13.0 / 14.7 | **+12% / +18% / +20%** |

**The goal is not met.** Series of runs differ from each other by more than 10%.

| What | Result |
|---|---|
| Loading | 750 s, or 200,000 files/s |
| Metadata on disk | 80 bytes per file and region: 5.6 GiB per node. A file over 4 KiB adds a chunk reference, which was not measured |
| Resident memory of a node under this load, with the default `cache_size` of 1 GiB | 2.9–3.3 GiB, against 0.5–0.8; 3.8 at most. Caches fill it; nothing is kept per file |
| Largest shard ÷ mean | 1.02 |
| One node killed and started, until healthy; three runs | 1.3–1.7 s |
| All nodes killed and started with empty page caches, until healthy; four runs | 4.4–5.9 s |
| One node in europe wiped, until healthy: 75 million files, and 1.7 or 2.9 GiB of chunks | 90 and 125 s |
| `kivo fsck`, which found no problem | 222 s |

### Metadata on the disk

`scripts/cold-reads.sh bin/kivo DIRECTORY 1000 3000` runs that workload for 10 s per rate on two shards with a million files, a block cache of 8 MiB and
almost no page cache. All three regions share one idle 32-core machine and its virtual disk. The figures are the worst of three runs of version 4.

| Requests/s in all | Cold read p50 | Cold read p99 | Save p50 | Save p99 |
|---|---|---|---|---|
| 3,000 | 1.3 / 1.3 / 1.3 | 4.1 / 3.9 / 3.6 | 36 / 36 / 76 | 41 / 42 / 82 |
| 9,000 | 2.2 / 2.1 / 2.2 | 9.0 / 8.1 / 8.9 | 38 / 38 / 79 | 50 / 50 / 91 |

## Snapshots

`scripts/snapshot-cost.py --snapshots N -- --clients 8 --churn 0 --duration 30` offers about 1,570 requests/s of the publisher's workload
through 24 mounts. The runs alternated on one machine that other work also used, with round trips of 30, 70 and 80 ms. No call failed.

| | No snapshot, 3 runs | 48 snapshots, 3 runs | Goal |
|---|---|---|---|
| `kivo snapshot create`, median and slowest | | 284 ms; 335 ms | under 1 s |
| Slowest `symlink` meanwhile, east / west / europe (median 33 / 33 / 73 ms) | 96 / 65 / 95 ms | 105 / 105 / 200 ms | a pause of at most 200 ms |
| Save p99 afterwards, east | 76, 70, 75 ms | 73, 69, 69 ms | within 5% |
| Save p99 afterwards, europe | 158, 149, 162 ms | 165, 148, 148 ms | within 5% |
| Nodes' CPU time per request | 1,525, 1,501, 1,193 µs | 1,466, 1,377, 1,267 µs | within 5% |
| Nodes' allocations per request | 373 to 374 | 372 to 376 | |

The slowest change took 127 ms longer than the median. Runs of the same kind differ by more than 5%, so they show no cost of 48 snapshots
and cannot exclude one of 5%. The peak rate is not measured. With a million files, `kivo snapshot create` took 0.31 s, and `kivo restore`
restored 22,000 deleted files/s (one run each).

## Backups

`scripts/backup-cost.py` on 32 otherwise idle cores (AMD EPYC), at `295b2038`. The three nodes of each cluster and the encrypted repository, a directory,
share one virtual disk. The round trips are 30, 70 and 80 ms. Each figure is one run; a second run had `--files 0 --small-files 100000 --small-file-size 16384`.

| | Backup | Restore into a new cluster | Goal |
|---|---|---|---|
| After 1,000 changes among 10 million files | 1.7 s, 22.5 MiB sent | | under 10 s |
| 10 million files of 16 bytes | 182,000 files/s | | 20,000 files/s |
| 300,000 files of 2 KiB | 55,700 files/s | 38,700 files/s | 20,000 files/s |
| 100,000 files of 16 KiB | 22,400 files/s | **11,700 files/s** | 20,000 files/s |
| 4 GiB in 8 files, both runs | 839 and **404 MB/s** | **170 and 339 MB/s** | 500 MB/s |
| Highest peak memory | 889 MiB | 840 MiB | under 1 GiB |

Bold figures miss their goal. With 10 million files, `prune` took 2.3 s and `verify` 3.8 s. Rates to an S3 service are not measured, nor are those with the
current buffer sizes, which `75eae4b9` set. With those, `--files 0 --large-mib 2048 --large-files 128` peaks at 851 MiB in the backup and 775 MiB in the restore.

## Tenants

`go test ./client -run XXX -bench 'SavesInSites|CreateTenant' -benchtime 50000x` runs three nodes and a client in one process, with round trips of 30, 70 and 80 ms.
It saves about 4,000 files of 10 KiB per second into 1,000 directories. The runs alternated on 32 otherwise idle cores, on `6347a69`.

| | Plain directories | 1,000 tenants with both limits | Goal |
|---|---|---|---|
| CPU time per save, of nodes and client | 2,222, 1,842, 1,688 µs | 1,961, 1,877, 1,728 µs | within 2% |
| Allocations per save | 1,093, 1,075, 1,062 | 1,108, 1,101, 1,087 | |

The medians differ by 1.9%, but runs of one kind differ by more than 10%, so they do not prove the goal. The client has an admin certificate, so the checks of a tenant's are not included.
`kivo tenant create` labelled a tree of 50,000 files at 57,000 to 62,000 files/s.

## Repair, collection and soak

Each run is a dev cluster with one node per region on one 4-core machine, under `kivo verify --workers 1`,
which passed. The load keeps those cores saturated, so the times are upper bounds. Faults are `kivo dev fault` actions.
Rows without a commit are from before `faa7ce9`.

| Case | Result | Goal |
|---|---|---|
| A node is wiped; restored from an old copy; gets flipped bytes in every segment; in every Pebble table. After `kivo status --wait-healthy`, another region is killed and a new mount reads every file (`0eb41e2`) | 1,200 to 2,400 files right each time; healthy 3.6 s after the wiped node starts, and 2.7 s after the restored one | all right |
| A region is down, and a surviving node is killed and started | every test directory writable after 5.7 s (europe down) and 7.5 s (east down) | 30 s |
| Nine graceful restarts, a change of the certificate authority, two nodes added, one removed and one replaced; two runs, the second on `0eb41e2` | no failed call; slowest save 0.73 s in the restarts, and **4.1 s** once while an added node received its share | no failed call |
| 20 GiB written and mostly deleted with `--capacity 2GiB`, concurrently with 27 uploads of 72 s, 24 open unlinked files and 67 kills and pauses (`0a503b7`) | no error and no wrong byte; slowest call 17.8 s | never full |
| Disk use of all nodes after that, against three times the 1,384 MiB of live files | 6.8–8.3% more over 6 minutes, of which segments are 4% | 10% |
| The same with `--capacity 768MiB` and 418 MiB of live files (`7075ebd`) | **17–25%** more, of which segments are 7% | 10% |
| Three nodes on a 2 GiB file system, filled with files of 4,000 bytes and emptied (on the 32-core machine, without `kivo verify`) | `ENOSPC` within 0.1 s; writable 20 s after the deletion | no node exits |

The Raft log keeps 30 to 180 MiB of files per node whatever the volume holds, which is why a small volume misses the 10%.

The soak (`0a503b7`, 32 minutes) had `cache_size: 32MiB` and three more mounts with `--cache-size 16MiB`. It replaced 263 client
processes, 25 by SIGKILL, and killed or stopped a mount 223 times. Figures are medians over three processes and five minutes.

```sh
kivo bench publisher --api --clients 3 --processes 3 --churn 1m --rate 8 --delete 0.8 --duration 32m
kivo bench publisher --mount east=… --mount west=… --mount europe=… --clients 2 --rate 15 --delete 0.8 --duration 32m
kivo verify --faults stop-mount,kill-mount --max-fault-duration 5s --workers 1 --workloads save,replace,names,lock,unlinked --duration 32m
```

| Minutes | 1–5 | 11–15 | 26–30 |
|---|---|---|---|
| Node resident size, MiB | 295 | 582 | 588 |
| Node heap after collection, MiB | 94 | 231 | 237 |
| of which Pebble's memtables | 59 | 168 | 168 |
| Node goroutines; descriptors | 571; 167 | 552; 157 | 563; 167 |
| Mount heap; resident size, MiB | 14; 53 | 15; 62 | 18; 68 |
| Mount goroutines; descriptors | 85; 25 | 85; 25 | 85; 25 |

Once the memtables have their full size, a node's heap still grows by about 0.7 MiB a minute, in
caches that have limits and had not reached them after 55 minutes.

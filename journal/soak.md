# A 30-minute soak with client churn

Commit b9892bd on the dev cluster, on a shared 32-core VM with a load average of 80 and more.

```
kivo bench publisher --api --clients 4 --processes 4 --churn 1m --rate 20 --delete 0.8 --duration 30m
kivo verify --faults none --workers 1
```

359 client processes were replaced, 45 of them by SIGKILL. The benchmark had no error and no wrong answer, and `kivo fsck`
found no problem. `verify` ran for 18 minutes until it was stopped for disk space (no violation, but no final audit), and
then for 10 more without its append workload. Ranges below are over the three processes; the heap was sampled after a collection.

| | Minute 5 | 10 | 20 | 30 |
|---|---|---|---|---|
| Node goroutines | 647–717 | 645–730 | 639–763 | 643–675 |
| Node descriptors | 144–156 | 144–157 | 144–166 | 146–159 |
| Node heap, MiB | 37–49 | 46–83 | 49–72 | 80–85 |
| Node RSS, MiB | 211–232 | 280–336 | 296–342 | 380–389 |
| Mount goroutines | 75–84 | 80–86 | 76–79 | 64–67 |
| Mount descriptors | 21 | 21 | 21 | 21 |
| Mount heap, MiB | 153–154 | 163–165 | 181–193 | 201–216 |

Goroutines and descriptors are flat. Memory is not shown to be. Heap profiles attribute the mounts' 2 MiB a minute to the
metadata cache, and the nodes' growth to lease tables, with pooled chunk buffers as noise. Both have limits that this run did not reach.

Two findings:

- Writes of chunks stalled once, in all regions, for 52 s, which the second `verify` reported as 19 availability violations.
  Their uploads were never stored, never counted as retries, and were rolled back and then repeated. That is the signature of
  the wait for space, and other work was filling and emptying the same disk. Nothing logged it, so the cause is inferred.
  Nodes and clients now log it.
- Collecting unlinked inodes timed out 69 times. A round waits up to 40 s after a client is killed, and several kills in a row exceed its minute.

## A second run, with small caches

Commit c7eddfa, with `cache_size: 32MiB` on the nodes and `--cache-size 16MiB` on three mounts, so that the caches would
fill. `kivo bench publisher` ran on those mounts, and through the Go API with churn (278 processes replaced, 32 by SIGKILL).
`kivo verify` passed beside them, with 563,724 operations.

| | Minute 10 | 20 | 25 | 30, during the final audits |
|---|---|---|---|---|
| Mount heap, MiB | 17–20 | 20–21 | 20–21 | 21–22 |
| Node heap, MiB | 32–51 | 50–65 | 44–48 | 57–94 |
| Node RSS, MiB | 206–215 | 297–324 | 276–285 | 321–426 |
| Node goroutines | 653–717 | 657–738 | 644–739 | 638–741 |

A mount's memory is flat once its cache is full. A node's still is not shown to be: RSS rose by about 70 MiB from minute 10
to 25 while the heap did not. Pebble's memtables and caches are outside the Go heap and are the likely cause; that was not checked.

## Accounting for the memory

The nodes now export the size of each Pebble database's memtables and block cache. Four more runs of the same kind, each
alone on a 4-core VM, all passed `kivo verify` and `kivo fsck`. Figures are in MiB, as medians over the nodes and five minutes.

| Run | Measure | Minute 5 | 10 | 15 | 20 | 30 | Last |
|---|---|---|---|---|---|---|---|
| cgo build, 35 min | memtables | 94 | 136 | 168 | 168 | 168 | 168 |
| | Go heap | 27 | 33 | 34 | 47 | 51 | 54 |
| | resident | 159 | 192 | 226 | 267 | 296 | 299 |
| static build, 35 min | resident | 245 | 464 | 476 | 506 | 498 | 513 |
| static, 45 min, mounts restarted too | resident | 255 | 492 | 570 | 558 | 599 | 599 |
| static, 55 min, the same on later code | resident | 291 | 479 | 588 | 564 | 574 | 600 |
| | heap without Pebble's share | 37 | 71 | 92 | 51 | 62 | 76 |

- **The guess was right for most of it.** Memtables double from 256 KiB to their configured size, and Pebble keeps one more for reuse.
  That takes 9 to 15 minutes at this load, and ends at 168 MiB. With cgo the pages become resident only as they are written,
  so the resident size went on rising after the allocation had stopped. The block caches mostly stayed below 10 MiB.
- **The static build holds all that on the Go heap**, where the collector's margin doubles it.
- **The rest is 0.7 MiB a minute.** In the first two runs the largest part was subleases, because mounts that never restart
  cached ever more new files. Between minutes 20 and 50 of the last run, a heap profile gave 18 MiB: record caches 8, logged
  leases 5, the cache of parents 4 and presence filters 3. Each has a limit in the code. No run was long enough to reach
  them, so that this growth ends is reasoned, not measured.
- **Pooled chunk buffers** move a node's heap by up to 60 MiB between samples. The last run collected twice before each one.

Restarting mounts kept the subleases between 5,000 and 8,500 per node. Goroutines and descriptors level off within 25 minutes.

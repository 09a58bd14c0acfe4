# One spool for 900 mounts

**Problem.** A spool must take 1,500 jobs/s from 900 mounts, with a delivery p99 of 91 / 117 / 117 ms. [Earlier runs](peak-backlog.md) showed
a backlog that fed itself, and stalls of 2 to 3 s behind killed mounts.

## Floors

All regions retain a busy spool, so lookups are local, and a change is released 70 / 90 / 90 ms after its proposal. That is the floor of a delivery and of a claim.
A listing, and a lookup that finds a job gone, wait for the rest of that time after the change has applied locally: up to 70 / 60 / 20 ms, of which the hub
spends 30 at its read barrier. A claim that is sent before the winner has applied costs its own commit, 30 / 30 / 70, and then the winner's release.
`ENOENT` cannot come earlier, because another region may still see the job.

Linux holds one mutex per mount [for each rename between directories](bug-serialized-renames.md). Deliveries and won claims alone make it a queue with
Poisson arrivals and a fixed service time. Its simulated p99, in ms:

| Renames per second and mount | Commit of 30 ms | 70 | 90 |
|---|---|---|---|
| 1.7: only deliveries, at 1,500 jobs/s on 900 mounts | 55 | 138 | 192 |
| 2.6: deliveries and claims at the peak | 57 | 163 | 233 |
| 3.3: the same at 1,500 jobs/s | 59 | 181 | 260 |

**So no design that holds the mutex for a commit meets 117 ms in europe**, whose commit takes at least 70. Lost claims, listings and the creates in `tmp`
take the directories' locks too. Lost claims cannot be made rare: with 25% more consumers than jobs and three attempts each, a fifth of the consumers must lose three times or find no job.

| Option | Why it is not built |
|---|---|
| No retention, and lookups for a `rename` answered from a stale state. The commit is then 30 / 30 / 70, and the floor of the p99 59 / 59 / 181 | `tmp` and `cur` must be unretained too, which adds a trip to each save and each read there. The mount would have to know that a lookup is for a `rename`. It is the only option that could meet the goal in east and west. |
| Start the commit, answer `ESTALE` to free the mutex, and wait in a lookup of the kernel's retry | The retry must find a source that is gone. If the daemon died in between, a claim that won would return `ENOENT`. |
| Fetch the listing in `OPENDIR`, which holds no lock | A program may read the descriptor much later, and must then see what was saved since. |
| A listing that does not wait for unreleased changes | Either state of such a name contradicts some mount: the renaming one may have returned, and another may still cache the old name. |

## A killed mount

A mount leases the job that it has saved. Its delivery recalled that lease when the entry applied, 30 or 70 ms after the request. If the mount died in between, the entry
waited for its lease to run out, and every listing for the entry. In virtual time, a kill at each 35 ms of a job's life stopped all listings for 2.7 s in just that interval.
At the peak about one kill in 20 falls there, or one every 40 s (computed).

The replica now recalls its own clients' leases **before** it proposes a change of a shared queue. A dead client's operation is never proposed. That costs a delivery one round trip
within its region, and no further message. Not leasing jobs at all was rejected, because each `GETATTR` and lookup of the save would become a request.

A third of the peak then still stalled once per run. With every departure a kill, the keys of the timed-out recalls were names of the jobs that sort last.
A mount that had listed the spool before it became a queue still counted as scanning it, as `ls -l` does, and its claims leased the following names. A lookup in a queue now ends the scan.
A test reproduces that stall; the runs below precede the fix, so that it was their stall is inferred.

**Still open.** Jobs are leased until a directory has had 32 removals, and again after 2 s without a change. With 21 mounts that were all killed
after 12 s on average, stalls therefore led to further stalls in one of two runs, with a delivery p99 of 9 s. That was [fixed later](spool-start.md).

## What fed the backlog

| Loop | Change |
|---|---|
| Each listing sorted the names that had changed since the consumer's last one, about 1,800, and read each from the store, under the shard's mutex. It did the reads only once the backlog was longer than that | The history is kept sorted, and each change is read once |
| A consumer that was 2,048 changes behind, or 0.7 s, got the whole backlog | The limit is 8,192 |
| That full listing came in pages, at the pace of a reader that queues for the directory's lock. Its oldest page was then too old for the next difference, and a scan that paused for 5 s lost its pages to another | A repeated listing of a queue gets up to 16,384 names in one response |
| Every waiting consumer sent its own request | A client has two in flight, and the others share the next |

The mount still passes the whole backlog to each consumer, for 0.3 µs of the daemon's CPU time per name. `kivo bench --keep-listing` is the consumer that does not ask for that.

## Measured

`scripts/peak.py` on 32 cores of an AMD EPYC virtual machine that ran nothing else. No run below had an error or a wrong answer. Times are in ms.

**The four changes of the listings together**, against the same commit (`76b47db`) without them, in three alternating runs each. They were not timed apart.
900 clients of the Go API offer 1,500 jobs/s for 12 s (`--workload spool --api --clients 300 --rate 500`), after `kivo import` has added 5,000 jobs.

| | Without | With |
|---|---|---|
| Claims per second | 204; 251; 254 | 1,497; 1,501; 1,497 |
| Mean backlog | 10,897; 12,172; 12,385 | 5,336; 5,333; 5,326 |
| Listing, p50 of the worst run | 28,738 / 28,541 / 28,295 | 83 / 74 / 34 |
| Delivery, p50; p99, worst of each | 122 / 140 / 144; 623 / 694 / 767 | 85 / 107 / 107; 129 / 163 / 179 |
| Claim | 146 / 160 / 175; 730 / 876 / 967 | 86 / 107 / 107; 127 / 157 / 153 |
| Lost claim | 23 / 19 / 20; 424 / 511 / 587 | 44 / 53 / 103; 122 / 200 / 206 |
| Saves in other directories meanwhile, of two trips (the changed build: two runs) | 81 / 81 / 164; 145 / 142 / 409 | 69 / 69 / 149; 95 / 102 / 169 |

**Through mounts**, at `76b47db`, one run each:

| Load | Jobs delivered; claimed per second | Backlog over time | Delivery p50; p99 | Share of claims, % |
|---|---|---|---|---|
| `spool`, 900 mounts, 20 s | 1,493; 1,448 | 1,802, 2,196 | 129 / 173 / 135; 608 / 763 / 689 | 34 / 33 / 33 |
| A third of the peak, 30 s | 437; 457 | 332, 540, 221 | 122 / 165 / 131; 2,454 / 2,302 / 2,398 | 34 / 33 / 33 |
| The same with `--keep-listing` | 438; 468 | 837, 489, 126 | 129 / 173 / 144; 2,175 / 2,404 / 2,189 | 34 / 32 / 34 |

A cycle of `spool` delivers one job and gives up after three lost claims, so its backlog cannot shrink. `--keep-listing` doubled the lost claims and gained nothing at these backlogs.
At `e498af4`, before the last two changes of the listings and with a costlier mount, a third of the peak had collapsed: listings took 18 s, and saves 9 s.

**Overload.** With the nodes on two cores of a busy host, 60 clients of the Go API offered 4,500 requests/s of the publisher mix, and 60 more offered 22,500 for 8 s, which they
went on starting for 10 s. No call failed, the nodes served 2.4 times as many requests as before, and deliveries were back at their p50 within 10 s of the second load's exit. Saves stayed at 118 / 139 / 183 instead of
81 / 79 / 161 for the remaining 15 s, probably because that load's final check had made each region retain the others' directories.

An earlier overload run at `e498af4` did not recover: a burst of the `spool` workload left 16,000 jobs, and listings took up to 55 s. That led to the last two changes of the listings.
It also reported 12,268 wrong answers. The first one shows a mistake of the experiment: the publisher's consumers claimed the burst's jobs, which announce no upload. The others were not kept.

# Stalls that fed each other at the start of a spool

**Problem.** A spool formed a backlog in the first seconds after its mounts had started. [Earlier runs](spool.md#a-killed-mount) suspected leases from before the directory counted as a queue.

**Reproduction.** 42 mounts offered the peak's spool requests. The generator was patched to kill every departing mount, with `--churn 15s` and no warm-up: 2.8 kills per second, or 15 times the rate of a
spool at the peak. The nodes were patched to log the keys of recalls that timed out. The host was busy, and each figure is of one run.

| Seconds | Delivery p50 before, s | After |
|---|---|---|
| 0 to 5 | 5.4 / 4.1 / 4.6 | 1.7 / 1.6 / 2.2 |
| 5 to 10 | 8.0 / 10.6 / 9.9 | 0.10 / 0.23 / 0.18 |
| 10 to 15 | 6.4 / 7.2 / 3.5 | 0.08 / 0.10 / 0.10 |
| 15 to 20 | 3.4 / 3.8 / 2.5 | 0.08 / 0.10 / 0.11 |

**Cause.** The first stall is the price of caching: the empty directory was quiet, so its first consumers leased its listing, and one of them died. During a stall the waiting listings hold the kernel's
lock of the directory, so no change arrives. After 2 s the directory therefore looked quiet again, and the next listings leased it, with every job. The 32 removals that make it a queue came late, because
each claim met a dead holder. Deliveries also leased their jobs until then, for as long as the job stayed queued.

**Changes**, which were timed together. Each has a test in `client/spool_test.go`, where a claim takes about 95 round trips without it.

| Change | Test |
|---|---|
| A directory counts as changing while a change of it is unreleased, and so does the target of its claims | `TestStallOfASpoolDoesNotLeaseItsJobs` |
| Two removals make a queue if the directory is listed and other sessions change it | `TestTwoClaimsMakeAListedDirectoryAQueue` |
| A rename into such a directory does not lease the file to its sender | `TestDeliveryBeforeTheFirstClaimLeasesNoJob` |

All three only withhold leases. Their cost is a request to the local replica for each `stat` of a file that is under a minute old, in a directory that several mounts change and list.

**A stall without any fault.** Runs of 90 and 168 mounts still began with a stall of 1.1 s or more. A trace showed two mounts claiming the very first job. `cur` was quiet, so both kernels cached the absence of the target. The winner's
change recalled that name from the loser, whose `rename` held the directory's lock while it waited for the winner. Only the kernel's timeout of 1 s ended that cycle, and every listing waited meanwhile. Creates already got no timeout for that reason,
and now renames get none either (`TestTargetOfARenameGetsNoTimeout`). With 90 mounts on a busy host, the delivery p99 of the first second fell from 1,057 / 1,114 / 705 ms in one run to at most 170 / 326 / 307 in two.
With 168 mounts on 12 reserved cores, which offered only the peak's spool requests and some locked updates for 45 s with `--churn 3m` and no warm-up, it fell from 1,389 / 1,269 / 1,220 to 232 / 286 / 312 ms for the whole run (one run each).

**A later check** killed each of 21 mounts after 12 s on average, with the same two patches, on a host at a load average of 500 or more. In one traced run of 40 s, 94 kills stalled no listing.
In another, 140 kills stalled them twice, both in the first 7 s. An untraced run was slower throughout, for an unknown cause. One of the two stalls was a mount that died during a delivery
before the first claims. Such a delivery leased nothing, but its sender's leases were recalled only after the proposal. Both rules now use one predicate, which costs that delivery a round trip within its region.
In `TestClientThatDiesDuringADeliveryBeforeTheFirstClaimDelaysNoListing`, a listing waited 2.7 s without that.

**What remains** is a stall of up to 3 s if a mount dies while it has the listing of the idle spool, or a job that it looked up before the first two claims.

**Rejected.** A longer period for queues would also withhold leases after a directory has really become quiet. Recalling the jobs' leases when a directory becomes a queue is not needed, because few are left to recall.

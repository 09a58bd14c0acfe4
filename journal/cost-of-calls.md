# What calls cost a saturated replica

**Problem.** One mutex bounds a shard. After [the writes](busy-replica-writes.md) and [the scans of waiters](indexed-waiters.md) had left it, the question was whether more could.

## Where the time goes

Profiles of all three nodes under `scripts/hot-shard.sh -surge-factor 3`, for 10 s, with the first of those changes and the earlier record cache. The nodes shared 7 cores of a busy virtual machine, and
used 57 s of CPU time.

| Part | s | |
|---|---|---|
| Workers: the state machine | 8.4 | |
| Workers: calls, with their reads of the store | 4.9 | 11 µs per call |
| Workers: recalls and answers after an entry | 2.8 | |
| Workers: `Advance` | 2.1 | |
| Workers: flush steps, early confirmations, decoding, acknowledgements | 3.6 | |
| Writes to clients | 6.3 | Mostly the system call |
| Reads from clients | 5.6 | |
| Flushes of the state; Go's scheduler | 5.0; 2.9 | |

- **The profile is flat.** In the calls and the lease tables no line has 1.5% of the workers' time. The top lines are first reads of a client's objects, so cache misses are the likely cost.
- **The mutexes were held for 28.6 s, but their holders ran for about 21 s.** In an execution trace, the worker was preempted by the Go runtime for 6% of the time. The remainder is probably the kernel's
  run queue, because the nodes alone used 6 of their 7 cores. On that layout, total CPU time so bounds a shard as much as the mutex does.
- **Validation, encoding of proposals and metrics are under 3% of the workers' time together**, so they stay under the mutex. The guess that much pure work was left there was wrong.

## Changes

| Change | Evidence |
|---|---|
| A request that waits for another region's right is listed by a flag, not by a search | One pass over 5,000 took 9.1, 10.5 and 10.6 ms, and takes 0.44, 0.51 and 0.52 (`BenchmarkGrantConfirmed`). It runs in each `Advance` while a region is silent. |
| Parked requests for write leases have a set of their keys | The same quadratic search. Not timed. |
| A tick sorts only the proposals that it resends | The visit and sort of all were 1% of the workers' time. `TestTickWithoutLostProposalsAllocatesNothing`. |
| A holder and a connection store their session, and a holder without pins has no maps for them | About 1.5% of the workers' time in the lines that read those. Not timed by itself. |

## Not built

| Option | Estimated gain | Why not |
|---|---|---|
| One goroutine for a shard's apply and its inbox | Up to 5%: the mutex was free for that long at saturation | Decoding, 3%, would no longer overlap, and apply may wait for the disk. |
| Store each grant beside its key, not in a map per client | 3% of the workers | It rewrites the table on which every cache's correctness rests. |
| Profile-guided optimization | 0 to 3% | [Measured earlier](request-cost.md). |
| Send a client's own invalidation with its response | A tenth of the writes to clients | Other clients' answers wait for its acknowledgement. |
| Lookups on a copy of the state, beside the mutex | Under 15% of the workers | A lookup grants subleases, which must be ordered with each entry's recalls. |

These still grow with a backlog, linearly and once per `Advance`: parked and unconfirmed requests for write leases, operations that wait for an early recall, and the blocked indexes of a report.
A listing also copies each unreleased change of its directory.

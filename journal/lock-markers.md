# Old locks without entries of their own

## Problem

A mount claimed a [local lock](local-locks.md) in the log once it was 250 ms old, and returned it later: three entries per locked update instead of one. A lock spans a read and a commit,
so a short backlog made every lock old, and the added entries kept the backlog. The claim had a purpose: an [unclaimed lock](bug-unclaimed-lock-lost.md) cannot be reclaimed once another replica has been the delegate.

## Options

| Option | Verdict |
|---|---|
| No claim by age, or none while requests are late | Measured earlier: it ends the loop. But fewer locks are reclaimable, and most so in an overload, when sessions end. |
| Let the claim ride on the update's write | Reasoned only. The write comes last, and readers have none. |
| Batch the claims in one entry | Reasoned only. Each still needs its return, and sends the file's next lock through the log. |
| Record every lease with locks | Reasoned only. Each lasts over 1 s, so every update would store two more rows without any backlog. |
| Have each later delegate log the files that it has granted | Reasoned only. If it crashes, its last grants are unknown, and all locks of the directory are lost. |
| **The mount reports an old lock, and the replica logs markers in one entry per tick** | Built. |

A marker blocks nothing until its session is purged, so it may be late or stale. From then on it sends the file's next lock through the log, where it becomes an ordinary abandoned holder.
`shardstate/lock/markers.go` has the argument, and `model/lock_marker.pml` checks it. The replica still asks for claims at a fixed rate, so a cluster with few long locks behaves as before.

## The other ways in which delay caused claims

- **Overlapping updates.** Longer locks collide more often, and each collision is a claim and a logged request. Letting such waiters stay in the replica's queue of leases
  [broke their order](bug-deferred-lock-claims.md), and was removed. The results below include it; that entry has the figures without it.
- **A slow handover.** An unlocked file was claimed when the mount's commits, in any shard, took 250 ms. That now happens only if a request waits.
  An unlock still waits for all shards, as promised, but that adds no entries.
- **Idle delegations** were yielded with one entry each, up to 16,384 in a tick. One entry now yields up to 512.

## Results

Single runs of `scripts/hot-shard.sh` on 12 cores of a busy 32-core host. The counts are more reliable than the rates of completed requests.

| | Without markers | With markers |
|---|---|---|
| `-surge-factor 3`: lock operations/s in the surge's second half, of 5,900 offered updates/s | 8,974 | 416 |
| Entries per completed request in the surge; in the 20 s after it | 1.65; 2.17 | 0.97; 1.78 |
| Completed requests/s in the surge | 8,016 | 8,574 |
| Median locked update 5 s after the surge, in ms (east / west / europe) | 4,347 / 2,310 / 3,809 | 2,023 / 1,594 / 1,396 |
| `-disturbance restart`: lock operations/s while west is down, after 5 s | 2,300 to 3,600 | 20 to 70 |
| Recovery after the restart | none within 15 s | 4 s |
| `TestLateLockedUpdatesAddLockEntriesAtAFixedRate`: lock operations for 1,800 overlapping updates | 3,600 | 688 |

Neither build had recovered 15 s after the threefold surge: uploads still took over 10 s. The two builds of the restart also differ by the inbox's order of lookups, and the run without markers lost 5 core-seconds to the host.

## Costs and limits

- Beyond the fixed rate, a long lock stays under its lease. `kivo locks` lists it as that, and if its mount dies, writers of the file wait for the session instead of the lease.
- Every request that meets an old lock still causes a claim.
- When a replica fails, its clients claim their locks and withdraw: about 4,000 operations for 336 clients, once.
- A lock that was taken just before a partition has no marker either, so that [known issue](../docs/known-issues.md#lock-reclaim) remains.

**Tests.** `client/late_lock_test.go`, `shardstate/lock/markers_test.go` and `TestIdleDelegationsShareTheirYields`.

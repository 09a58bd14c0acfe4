# Waiting reads and answers are indexed

**Problem.** Each entry visited every parked read, each `Advance` read the key lock of every blocked one, and each `Advance` visited every answer that awaited its release.
A backlog therefore made each entry cost more. In a saturated run of `scripts/hot-shard.sh` the visits of answers were 2% of the workers' time and those of reads under 1%,
so **they do not bound that load**. They matter when confirmations of uploads, a peer or a client's acknowledgements are late.

**Decision.** Each waiter is stored under the event that it awaits.

| Waiter | Stored under | Visited when |
|---|---|---|
| A read behind a barrier | The barrier's index | That entry or a new term applies |
| A read of an undecided key | The key's inode | An entry names the inode, or is a resolution or a command; at each `Advance` while at most 64 inodes have such reads |
| An answer that needs a peer's report | The region and the index | The report reaches the index |
| An answer that needs a recall | The region and the index | A recall for that entry ends |
| An answer that needs all earlier recalls, or a new generation | Nothing | At each `Advance`, as before |

The conditions themselves are unchanged, and each tick visits every waiter. A mistake in an index can so delay an answer by 50 ms, but cannot release one early.

**Cost.** While reads wait for over 64 inodes, one that an irrevocable confirmation frees waits for the confirmation's entry or the next tick.

| Option | Result |
|---|---|
| Count the reads per barrier and inode, and visit all if an entry names one | The first prototype. Under load most entries name one. |
| Index only the answers that await a peer's report | Also in that prototype. In the saturated profile, 30% of the visits' time was in checks of the region's own recalls. |

## Measurements

`go test ./internal/shard -bench Save`, three alternating runs on a busy EPYC virtual machine, in µs per save on three replicas.

| | Before | After |
|---|---|---|
| No waiter | 100, 197, 143 | 131, 143, 232 |
| 5,000 lookups wait for unconfirmed uploads | 37,000, 41,000, 67,000 | 333, 268, 338 |

What remains in the second row is probably the tick's visit, since the benchmark's clock advances by 200 µs per step.

**Tests.** `TestAdvanceVisitsOnlyWaitersWhoseEventHasCome` and `TestEntryVisitsOnlyTheReadsThatItMayResume` count the visits. `TestWaiterIndexReleasesLikeFullScan` compares the index with a scan, without ticks.

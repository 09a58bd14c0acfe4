# The peak with version 5: what was gained, and what stands in the way

**Problem.** On `272df086`, one busy shard turned a short disturbance into minutes of waiting, and the peak had never been held for ten minutes.

**Result.** Delay no longer multiplies log entries, and a saturated shard completes about 1.5 times as many requests. The goal of 15,000 requests/s is missed,
and so is recovery in the worst run. **The whole peak was not run**, because the plan was to use many machines only once one shard met its goals.

All runs are on AMD EPYC virtual machines with 32 cores that ran nothing else, with the builds alternating. Their speed varied between machines and minutes:
the same surge on `40fb06e0` completed 9,800 requests/s on an idle development machine, and `272df086` completed 5,900 to 7,200 here. *Steal* is the
core-seconds for which the machine waited for its host.

## Each change's gain

`scripts/hot-shard.sh -surge-factor 3.1 -disturbance-seconds 15`, two builds at a time on 16 cores each, three runs, with under 10 s of steal in three minutes. Each row adds to the one above it,
so the difference is that row's own gain. Rows with several changes were not split further, since their sum is near the spread of the runs.

| Build | Adds | Requests completed per second | Entries per request | Lock operations/s in the last 5 s |
|---|---|---|---|---|
| `272df086` | six runs | 6,720 to 7,280 | 1.96 to 2.06 | 7,900 to 8,700 |
| `40fb06e0` | the bug fixes of version 5 | 6,860; 6,610; 7,070 | 2.02 to 2.09 | 8,100 to 8,600 |
| `7fe79c06` | [work in progress first](work-in-progress-first.md), and the [withdrawal's scan](withdrawal-scan.md) | 9,270; 9,300; 9,220 | 1.18 | 1,100 to 2,500 |
| `4c875a56` | [socket writes elsewhere](busy-replica-writes.md) | 9,470; 9,320; 9,530 | 1.18 to 1.20 | 900 to 2,100 |
| `24b90cc7` | [a shared record cache](cache-budget.md) | 10,290; 10,010; 10,220 | 1.29 to 1.38 | 1,300 to 2,100 |
| `11d7bd62` | shared confirmations, [indexed waiters](indexed-waiters.md), [renames without lookups](rename-lookups.md) | 10,760; 10,770; 10,610 | 1.11 to 1.24 | 800 to 2,000 |
| `c765b5da` | [cheaper apply](apply-cost.md) and [calls](cost-of-calls.md), paced resends | 10,930; 10,920; 10,770 | 1.12 to 1.15 | 1,000 to 2,000 |
| `86ea0123` | [lock markers](lock-markers.md) | 10,650; 10,800; 11,120 | 1.05 to 1.10 | 210 to 250 |
| `6f43614e` | the markers' fixes, and [retention under overload](retention-under-overload.md) | 10,750; 10,910; 11,150 | 1.07 to 1.10 | 270 to 410 |

- **Two changes give over three quarters of the gain:** the order of the inbox, and the record cache.
- **Cheaper apply gave about 2%**, although a replay of the log shows more. Total CPU time bounds this layout, not apply alone.
- **Markers add no capacity once the inbox is ordered.** With [the shorter cool-down](lock-failback.md) they cut the entries during a restart from 1.55 to 1.76 per request to 1.40 to 1.59. Independent tests found six bugs in the two, all fixed.
- **Completed requests overstate what can be sustained.** A consumer that finds no upload to read completes without work, and that share rises in a backlog. That is why 1.1 entries per request is below the 1.33 of an unsaturated run.
- With all 32 cores, `1f12b57c` completed 12,050, 13,010 and 12,760 requests/s, and `272df086` 6,080, 8,360 and 8,300. The first pair had over 120 s of steal.

## Recovery

Seconds until the p90 is below 1 s again, on 12 cores, two cases at a time. The goal is 10.

| Disturbance | `272df086` | `86ea0123` | `3e16a3a5` |
|---|---|---|---|
| Twice the rate for 10 s | over 25; over 25; 15 | 9; 5; 4 | 3; 6; **14** |
| West restarts | over 25 in all three, on another machine | 7; 6; 9 | 6; 7; **15** |
| West is paused | over 25; over 25; 16 | 9; 6; 8 | 6; 6; 8 |
| West is cut off; its sessions end, and its calls fail | not run | 6; 6; 3 | 6; 3; 10 |
| Twice the rate, with a listing per job | over 25 twice; one run did not hold the load before it | **over 25**; 8; **17** | on `34f8b2cd`, alone: 9; **over 25**; **over 25** |

The third run of `3e16a3a5` had 50 s of steal, and the two failures of `34f8b2cd` 33 and 20 s. The passing runs of those builds had under 2 s.
With a listing per job on 20 cores, `1f12b57c` took 18, 2 and 2 s. `ReadDir` was 2.5% of the load generator's profile in a surge, so no single cost is left there.

## Where the time goes, at a third of the peak

`scripts/peak.py --warmup 12 --duration 60` on `579668ad`: 336 mounts and 22,000 requests/s, which is the most that one machine holds. Later commits only fix bugs.
This is the median of three runs. There are no phases per machine, since there is one machine and the rate is fixed. No run had an error or a wrong answer.

| 1. Time against the limit, ms | Measured | Limit: one round trip | Ratio |
|---|---|---|---|
| Save, p50 | 41 / 41 / 81 | 30 / 30 / 70 | 1.4 / 1.4 / 1.2 |
| Save, p99 | 70 / 64 / 104 | 30 / 30 / 70 | 2.3 / 2.1 / 1.5 |

| 2. A save of east in its daemon, ms | Total | Lookup | Create | Write, with its wait for the commit | Rest |
|---|---|---|---|---|---|
| The median | 38.7 | 1.4 | 0.9 | 35.0 | 1.4 |
| The slowest 1% | 76.9 | 9.8 | 6.2 | 50.7 | 10.2 |

| 3. Computing | Cores | µs per request |
|---|---|---|
| Nodes | 8.7 | 396 |
| Mounts | 13.0 | 592 |
| Load generator; delay proxy | 4.5; 0.7 | 204; 32 |

The nodes' data is on `tmpfs`, so no time goes to a disk. The first write now contains the commit, so the phases no longer separate the replica's queue from the network.

**4. Why the last were last.** Every phase of the slowest saves is longer, also those that never leave the region, on a machine that is 84% busy. So they waited for a core (inferred).

| Save p99, by run | First | Second | Third |
|---|---|---|---|
| `272df086` | 5,464 / 6,615 / 6,205, in a backlog from the start | 74 / 70 / 109 | 54 / 54 / 94 |
| `579668ad` | 118 / 109 / 155 | 61 / 62 / 102 | 70 / 64 / 104 |
| Steal, in that order | 19; 68 | 37; 6 | 1; 4 |

**Without a backlog, version 5 is no faster.** A save's p50 is 1 to 2 ms higher, and a mount needs about 3% more CPU time. Europe's locked update has a p50 of 140 ms instead of about 90,
and a p99 of 258 instead of about 225. The cause was not examined; the first write of a new session file now waits for its create.

## What stands in the way

| Obstacle | The measurement that shows it |
|---|---|
| CPU time per request did not fall | 395 to 399 µs in the nodes before, and 396 to 403 after. The [profile is flat](cost-of-calls.md) |
| The 12 cores of the hot shard's test are full at twice its rate | The nodes use 5.7 of their 7 beside the proxy, and the generator 4.7 of 5. The runs with about half a core of steal took at least twice as long to recover |
| One replica still runs under one mutex | With 18 cores for the nodes, apply with its waits takes 51 to 73 µs per entry, and the shard stops near 13,000 requests/s |
| A restart of all regions | [17 s at 0.7 times the load](slow-replica.md), in one run on a busy machine |
| A long surge | No recovery 35 s after a minute at four times the rate, in one run on a busy machine |
| Shards reach nodes by count, not by load | [Placement](ordered-placement.md) separates busy directories, but not their shards |

Not measured on version 5: ten minutes of the peak, the hub's loss and a power loss during it, twice the peak, and 150 million files with 3 GB/s.

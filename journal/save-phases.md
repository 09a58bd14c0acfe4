# Where a save's time goes

**Problem.** At a third of the peak, runs of 30 s had a save p99 of 66 to 94 ms in east, and a run of ten minutes had 199. Something seemed to grow with time.
Histograms of each step could not say which step had made the slow saves slow.

## The measurement

A client times each new file from its create to its `close`, and the replica adds its own three durations to the response. The phases are
summed per class of *total* duration, so the slowest 1% have sums of their own ([metrics](../docs/reference/metrics.md#phases-of-a-save)).

| Option | Outcome |
|---|---|
| A histogram per phase | The p99s of the phases belong to different saves, and do not add up |
| A log line per slow save | Needs a threshold, and costs most under overload |
| **Sums per class of duration** | About ten readings of the clock per save, and 11 series per class in use |

The first table showed 7% of the saves taking two trips. Those were session files, opened with `O_RDWR`, so `synchronous` became a kind of its own.
The kernel's queues and locks are invisible to the mount. They are the difference to the benchmark's own latency.

## Nothing grows

`scripts/peak.py --warmup 12 --duration 480 --interval 40` at `8223177`, one run on 32 cores of an AMD EPYC virtual machine that ran nothing else. It had no error and no wrong answer.
Times are in ms, for east.

| Seconds | 0–40 | 40–80 | 80–120 | 160–200 | 280–320 | 440–480 | Whole run |
|---|---|---|---|---|---|---|---|
| Save p50 of the median second | 86 | 47 | 45 | 42 | 42 | 42 | 43 |
| Save p99 of the median second | 472 | 88 | 82 | 73 | 66 | 75 | 236 |
| Idle cores of the clients' 20 | 0.1 | 0.8 | 1.0 | 1.1 | 1.2 | 1.1 | |
| Page faults per ms | 110 | 61 | 66 | 63 | 60 | 60 | |
| Cores that the host took | 0.48 | 0.18 | 0.03 | 0.02 | 0.01 | 0.01 | 0.07 |

**The guess was wrong:** the long run's p99 is its first 30 s. All 1,008 processes then fill their heaps and caches at once, in memory that the virtual machine has never used,
and the clients have no idle core. Afterwards their cores are 94% busy, and the nodes' 91%.

| Mean ms, east | Total | `lookup` | `create` | `write` | `transit` | `queue` | `commit` | `release` | `upload` | Others |
|---|---|---|---|---|---|---|---|---|---|---|
| Median save | 41.7 | 1.7 | 1.1 | 1.3 | 1.3 | 0.2 | 35.7 | 0 | 0.3 | 0 |
| 90 to 99% | 83.0 | 9.9 | 8.4 | 8.1 | 6.7 | 1.9 | 46.3 | 0 | 1.3 | 0.4 |
| Slowest 1%, mostly in the first 40 s | 284 | 37.6 | 66.8 | 53.0 | 48.5 | 5.4 | 54.6 | 0 | 8.6 | 9.4 |

No save waits for a release, and hardly any in a replica's queue. `write` involves no node, and grows like the three phases that do. So the slow saves wait for a core
on the client's machine, at every step (inferred from that and the idle time). A sync of the log took 0.08 ms, and a pause of a node's collector 4 to 5 ms, about once a second.

## Changes

| Change | Found by | Own gain |
|---|---|---|
| A create recalls the directory's listing first, and is then accepted | `create` took a whole commit at a low rate, where directories are quiet enough to be leased | A save in europe takes one trip instead of two, in virtual time |
| The `close` of a locked file waits only for the changes that preceded it | Session updates took 61 / 60 / 134 at p50, with one commit each. After its own commit, `close` waited for the saves that had begun meanwhile | 52.7 → 30 ms in virtual time, beside one later save |
| A recall stores its session, and parked lock requests are retried only after an entry that can end their wait | They were 2.3% and 4% of the profiles of two nodes with a hot shard | Not timed by itself |

**All changes of that day together,** including those of the nodes, in one run each on the same kind of machine. The runs did not alternate, and none had an error or a wrong answer.

| | `8223177`, 480 s | `6062a6c`, 400 s | `3b1a3df`, 400 s, with a core moved from the nodes to the clients |
|---|---|---|---|
| Cores that the host took: in the first 40 s; overall | 0.48; 0.07 | 0.60; 0.19 | 0.78; 0.44 |
| The first backlog lasted | 40 s | **130 s** | 45 s |
| Save p99 of the whole run | 236 / 250 / 268 | **3,801 / 4,215 / 4,493** | 429 / 472 / 451 |
| Save p99 of the median second, in the last 40 s | 75 / 72 / 116 | 57 / 56 / 97 | 57 / 57 / 96 |
| Session update, p50 | 61 / 60 / 134 | 52 / 49 / 86 | 53 / 51 / 89 |
| Nodes; daemons, µs per request | 447; 593 | 407; 595 | 399; 628 |
| Mean length of a listing of the spool | 350 | 2,216 | 544 |

The steady state is faster, and the whole run is slower. During the long backlog the clients had no idle core and the nodes two, and the slowest 1% spent 42 of 624 ms in `commit`.
The daemons' cost after the backlog is unchanged, so the host's share probably decided its length (inferred; a regression of the start is not ruled out).
Each consumer lists the whole spool, so a backlog adds work for the clients, and drains slowly.

## The daemon's CPU time

[`save-phases-variants.patch`](save-phases-variants.patch), on `56eeba16`, has the variants and their driver. They ran side by side in one `publisher` run, six to ten mounts each, on two cores of a busy host. Only ratios within a run count, and equal builds differ by 2%.

| Variant | CPU time | Why it is not adopted |
|---|---|---|
| `MADV_HUGEPAGE` on the heap | −2%; page faults per request 1.9 → 0.1 | A fault may wait for the kernel's compaction |
| Profile-guided optimization | −3% | A cold build takes 6 minutes of CPU time, and the profile needs upkeep |
| `SCHED_BATCH`, so that the daemon never preempts its caller | −3% | Beside busy loops, `lookup` and `transit` took twice as long |
| All three | −7% | |
| A time slice of 0.3 ms | +2%; −3% | Beside busy loops no phase was shorter |
| A nice value of −10 | −2% | Beside busy loops `lookup` and `transit` were 0.08 and 0.03 ms shorter |

The rest of the profile is flat. System calls on the FUSE device take 13%, the runtime's poller 10%, sockets 10%, allocation 7% and `/proc` 4%. No other function has over 2%.
Replacing a mount costs about 0.1 s of CPU time, or 1.5% of the daemons' total. Timers cause a sixth of the wake-ups, because the runtime rounds its sleep down and wakes twice for each.

## What stands in the way

1. **Cores.** Mounts and load need 0.8 ms per request, so a third of the peak fills the 20 cores that they have.
2. **Three trips to the local replica:** the lookup, the create and the write. On many machines each took 5 to 12 ms at the median.
   - Answering the lookup without the replica is wrong whenever the kernel then drops `O_CREAT`, as a security module can make it do, and slows down overwrites.
   - The lookup's response could carry a claim on the name and the first lease. The create would need no trip, and could share the write's log entry.
     But a claim without a proposal lets a dead mount block the name, the listing and the transfer of the directory's right. It needs a model first, and was not built.
3. **The commit,** which is 5.7 ms above its round trip at the median, and 16 ms between p90 and p99. That includes the proxy that simulates the delay.

## The start-up backlog is no regression

Three alternating runs of `scripts/peak.py --warmup 12 --duration 45`, before and after the changes of this entry and of `node-cost.md`:

| Build | Cores that the host took | Save p99, ms | Nodes' µs per request |
|---|---|---|---|
| `aa449dec` | 3.3; 0.4; 0.2 | 9,724 / 8,131 / 8,536; 76 / 72 / 117; 67 / 64 / 104 | 376; 414; 418 |
| `e564a440` | 0.9; 0.0; 0.1 | 71 / 73 / 112; 58 / 57 / 96; 60 / 61 / 99 | 388; 398; 402 |

The earlier build forms the backlog too when the host takes cores, and the later one formed none. With one more core for the clients, a run of `6062a6c` had a p99 of 429 / 472 / 451.

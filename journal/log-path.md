# The cost of the log, the mesh and small chunks

**Problem.** Nodes spent about 700 µs per request of the publisher mix at a sixth of the peak, against a goal of 150. They used almost as many cores
at 3,900 requests/s as at 6,000, so most of the cost was per batch and per wake-up. The changes below gain 9 to 14%. **The goal is missed**: 410 µs at a third of the peak.

**Method.** `scripts/peak.py --api --duration 7` with 56 or 112 clients per region, on 32 cores of an EPYC virtual machine that ran nothing else.
The three nodes share 11 cores, with data on tmpfs. Variants alternated, three runs each. The host took 0.01 to 1.2 cores, and 3.2 in the run marked †.
Runs this short show neither a large state nor compactions in equilibrium. A save still takes two commits here, so its floor is 60 / 60 / 140 ms.

## A third of the peak: 22,000 requests/s

Each row switches one change off in the nodes of one build, `f0be55b`. Latencies are those of a save in east.

| Nodes | CPU time per request, µs | p50, ms | p99, ms |
|---|---|---|---|
| All three changes | 407, 412, 413 | 71, 71, 71 | 87, 95, 96 |
| Without pacing | 426, 425, 427 | 70, 69, 69 | 84, 94, 90 |
| Without the changes to chunks | 420, 426, 430† | 71, 71, 78† | 86, 110, 112† |
| Without inline writes | 405, 414, 408 | 70, 71, 71 | 87, 101, 93 |
| Without any | 458, 443, 450 | 74, 70, 71 | 139, 98, 111 |

At a sixth of the peak, `66584f3` took 753, 702 and 672 µs, and a build with the three changes 604, 608 and 597. Its save p99 in east went from 98, 79 and 77 ms to 74, 74 and 76.
That build had the urgent interval at 1 ms, and a few unrelated commits.

**Pacing** gains 3.5%, and costs a commit up to 1 ms. A busy event loop runs once per millisecond and, on a fast disk, waits for its sync, so that entries and
their notice share an envelope. Urgent mesh messages, mostly progress reports, share a frame every 2 ms. At 1,560 requests/s the first of these cut the envelopes from 3,430 to 2,240 per second, and
the syncs from 1,270 to 930. An earlier attempt paced the loop alone, and paid the interval again for each sync ([message-cost.md](message-cost.md)).
The first version also waited for syncs when idle, which delayed a commit by 1 ms when the leader's disk stalled.

**Chunks** gain 3%. Reads were an eighth of the profile: a new goroutine that grew its stack, a Pebble lookup, and an open and a close, around a cheap `pread`.
They now reuse goroutines and descriptors, and find recent index entries in memory. A busy store syncs small chunks every 2 ms, which the concurrent commit hides.

**Inline writes gain nothing measurable by themselves.** A sender's caller writes a frame instead of waking its goroutine; a full socket leaves the remainder to a goroutine. The guess
was 4%. Removing all three changes costs 39 µs, of which the other two explain about 28, so the gain is at most 2.5%. With eleven processors
a spinning thread probably takes over the frame at little cost (inferred). The effect on mounts, whose chunk streams use it too, was not measured.

## Tried and dropped

[log-path-runtime-settings.patch](log-path-runtime-settings.patch) has the settings of the runtime, and applies to `f0be55b`.

| Option | Load | µs per request, against the comparable runs | Why not |
|---|---|---|---|
| The loop runs every 2 ms | 1/6 | 561, 552, 613 against 604, 608, 597 | 3 ms more per save |
| `GOMAXPROCS=4`, not 11 | 1/6 | 559, 548, 571 against the same | p99 of 82 to 87 ms against 74 to 76 |
| | 1/3 | 358, 361, 375 against 407, 412, 413 | p99 of 101 to 102 ms against 87 to 96. The largest gain, but a node cannot know that it shares its cores |
| Timer slack of 1 ms for the runtime's monitor thread | 1/6 | 655, 556, 611; no paired run | That thread was only 0.6% of the profile |
| `GOGC=400` | 1/6 | 666, 572, 639 against the previous row | No gain while the heap still grows. Marking is 2.3% |
| `MADV_HUGEPAGE` on the heap | 1/6 | 625, 532, 577 against the same | A page fault can wait for compaction on a host whose page cache is full (reasoned) |
| The previous three, with `GOMAXPROCS=4` | 1/6 | 525, 453, 505 against the same | p99 of 72 to 79 ms, but hardly a collection falls in so short a run |
| `MADV_COLLAPSE` on the heap every 2 s | 1/3 | 402, 393, 411 against 407, 412, 413 | 2%, and the heap no longer shrinks |

These were rejected from the profile, without being built.

| Option | Why not |
|---|---|
| A log in plain files in place of Pebble | The log writer and Pebble's WAL are 1.8% together. It needs a new format and a migration |
| One entry for a create and its data | Creates are 22% of the entries, but Raft and the log together cost only 7%. The gain would be in applying both as one operation, which the client must then send |
| No entry at all for confirmations | They already travel in other entries. Their own were 7% of the entries at 2,400 requests/s, and a busier replica has more carriers |
| A cache of recent chunks | By the mix's distribution, 64 MiB would serve about half of the reads, and it would hide damage from them |
| Forwarding to the far region in batches | About 2%, and that region's readers would find new chunks missing |

## What is left

Shares of the profile at a third of the peak, of which the kernel has 36%.

| Part | Share |
|---|---|
| Applying entries, and their responses | 20% |
| Go's scheduler: threads that sleep, wake and steal | 18% |
| Clients' requests, from the socket to the response; queued requests and progress | 16%; 7% |
| Chunks: streams, reads and writes | 16% |
| The Raft loop with its sends; the rest of the mesh; the log | 5%; 4%; 2% |
| Storing the state, flushes and compactions | 5% |
| Collection | 3% |

Go wakes one thread for each goroutine that a packet readies while a processor is idle. Avoiding that takes one goroutine that polls all client streams at an interval, and hands
them over when a handler blocks. It might gain 15% (estimated), and would add half its interval to every lookup on a busy node.
[That was built](receivers.md), and raised no capacity.

# Fewer entries, and less work for each

**Problem.** Nodes spent 410 µs per request of the publisher mix, against a goal of 150. The plan was to remove log entries and state writes. **The counts show that this cannot reach the goal,**
and the changes below gain about 1.5%.

## Counts

`scripts/peak.py --api --clients 30`, 5,900 requests/s, with temporary counters. A request causes 0.43 entries, and 0.40 at a third of the peak.

| Entry | Share |
|---|---|
| Write with data | 45% |
| Create | 32% |
| Rename within a shard, a seventh of them lost claims | 11% |
| Confirmations alone; a confirmation chained to its Write | 6%; 2% |
| Renewal of a region lease | 4% |
| Locks, write rights, ordered reads, collection, renames across shards | 0.1% |

In a profile of that run on a busy host, apply took 15% of the nodes' time, serving requests 6%, the inbox 3.5% and storing the state 1.3%. Writes to the cache were 1.8%, decoding entries 1.35%,
and reads of Pebble 0.7%. The scheduler and system calls had 17% each. With one shard instead of eight, no part grew by more than 2.5 points, so nothing here is quadratic in a shard's load.

## Built

`go test ./internal/shard -bench Save` on an idle 32-core EPYC virtual machine, three alternating runs. Each middle row lacks one change.

| Build | Allocations; KB per save | µs |
|---|---|---|
| All three changes | 447; 43.2 | 136, 150, 133 |
| Apply allocates its context, and a confirmation's answer a builder | 466; 46.3 | 140, 146, 140 |
| The leader decodes an entry at append and again at apply | 472; 44.9 | 132, 160, 135 |
| Each operation writes its session's low watermark and result to the cache | 459; 44.5 | 137, 180, 133 |
| None | 503; 49.3 | 157, 177, 153 |

No single change is measurable in time. Together, at a third of the peak (`scripts/peak.py --api --duration 8`), they took the nodes from 423, 407 and 409 µs per request to 409, 401 and 403.

The first two are kept. The third writes those rows once per flush, and [was adopted later](node-cost.md) in another form. The benchmark has one session, which is its best case.
At the peak a session has about three operations per shard and flush, and the rows of 1,008 sessions would be written in one hold of the mutex.

## Not built (estimated from the profile)

| Option | Gain | Why not |
|---|---|---|
| One entry for a create and its data | 1% as two operations | Versions are log indexes, so two states of one inode would share a version. An accepted create would also have to wait for data that may never come. |
| A confirmation waits a whole tick for another entry | under 0.5% | Another mount's change of the file would wait up to 100 ms instead of 50. |
| A confirmation's response waits for the stream's next message | 0.7%; these are 7% of the frames to clients | It needs a timer per stream, and the router takes late responses for overload. |
| Fewer than four entries for a rename across shards | none in this mix | |
| No lease on an absent name in a directory that receives files | under 0.5% | A wrong guess: most of a client's own invalidations are for inodes that it overwrites or renames. |
| The undo record, key lock and queue item of an upload inside its inode | 0.5% | A new stored format, for 6 of a save's 23 writes to the cache. |

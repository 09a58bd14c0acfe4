# A hung or slow replica blocked tenants and failed snapshots

**Found by** an independent test of the nodes, and the third row by a review.

| Symptom | Cause | Script in `regression/operator` |
|---|---|---|
| With one hung disk beside the control leader, writes far below a quota blocked in every region | The coordinator read the demand from the hung replica, which answered from its last state | `hung_disk_beside_control_leader_blocks_tenants` |
| With that fault, every snapshot failed | The freeze went to the hung replica first, and to another after 1 s. The other shards' freeze lasts as long | `hung_disk_beside_control_leader_fails_snapshots` |
| With one slow shard, every snapshot paused the others for a whole freeze and failed, and a schedule repeated that every 10 s | The query before a cut accepts 2 s, but all shards were frozen at once, and for about 1 s | `slow_shard_fails_snapshots` |

## Fix

**A replica without a region lease answers another node only after no replica with one has.** The lease is renewed through the log, so it proves a recent apply,
and reading it takes no mutex. `callShard` asks for it and `requireReplica` checks it, for all five methods between nodes. A shard without a quorum has no lease anywhere, and
a second round takes any answer. Without that round, one stopped shard would stop the division of all quotas, and the paths in `kivo top`.

**No frozen shard waits for a much slower one.** The query before a cut measures each shard, and the freeze goes in stages, slowest first. A freeze counts
lease renewals, which are commits, so a slow shard's lasts longer by itself. The protocol never depended on the order of the freezes. The steps of a cut ask the next region after
100 ms, which covers a replica that is slow but keeps its lease. If cuts still fail, the interval of a schedule doubles, up to 160 s.

Refusing to freeze after a slow query was rejected by reasoning: it fails snapshots that can succeed, such as when all shards are equally slow.

## Other reads between nodes

| Caller | Result of reading it |
|---|---|
| Execute, Locate, ExchangeTraffic, Prefetch, ListTenantRows | Use `callShard` |
| The control log's commands and registry, the listing of locks, `kivo fsck` | Need a commit or a read index, and go on to the next region |
| The sweep's and the audit's probe, and the check of a last copy | Ask only their region's replica. A stale answer decides nothing: the log confirms it. While a neighbour's disk hangs, they can wait for it |

## `kivo owner` in a partition

Sixteen calls from a thread pool had taken 55 s. They were not parallel: the scripts' library runs one command at a time. With east cut off, each call took 0.6 s
for the first 10 s, and 0.1 s afterwards, on the code before this fix. The 3.4 s per call of that run were not reproduced.

## Cost

Where a commit takes over 100 ms, each step of a cut is logged two or three times. The ordinary cut has one stage, as before. A node of version 4 ignores the request for a lease.

# Building snapshots

## Problem

`snapshots.md` has the checked design of the cut and of retention. It leaves open the rows, the reads, the difference between two
snapshots and the commands. A volume without snapshots must pay nothing per request, a snapshot must take under 1 s and pause changes
for at most 200 ms, and 48 kept snapshots may add 5% to a save's p99 and to the nodes' CPU time.

## Decisions

The rejected options were reasoned from the code, and not built.

| Decision | Rejected | Why |
|---|---|---|
| One call before each write of a versioned row | A `kv.Writer` that wraps the store | It would read every key before an insert, which the presence filter avoids for new inodes and chunks. It would also bypass the cache of decoded records. |
| The catalog is in memory, beside the shard's state | Fields of `Usage` | Every operation would carry them, and clients receive that message. |
| Rows store epoch 0 while no snapshot is kept | The true epoch | No later snapshot can tell the two apart. So a volume stops paying when its last snapshot is deleted. |
| The history of an extended attribute also records its absence | One epoch in the inode, and a copy of all attributes | A raw value has no room for an epoch, and a change copies one attribute instead of all. |
| One index, by death, of history rows and retained chunks | An index of changed inodes, and one of chunks | A deletion has one cursor and a bound on each step. By inode, one step would scan the whole history of a large directory. |
| That index also yields the changed inodes | A log of changes | It costs no further write. New files are not in it, but their directories are. |
| Reads use the last flushed state, and the current one only if that lacks the snapshot | A barrier and a flush for each read, as for bulk reads | A ready snapshot never changes. Reads then need no log entry and no quorum. |
| Retention is part of the control log's apply | The leader deletes old snapshots | A new leader's state can be stale, and it would count wrongly. |
| Retention by count | By age | A wrong clock or a long outage would delete every snapshot. |
| A query of every shard precedes the cut | Freezing at once | With one shard down, each attempt would pause the others for a second. The query also skips numbers that a restored control log would repeat. |
| Only an admin creates snapshots | Any client | A client could pin the space of the whole volume, and pause it at will. |
| A restore compares the content of files whose size and time match | Skipping them, as `kivo sync` does | Damage that keeps both would survive the restore. A repeated restore of 262,144 unchanged files takes 18 s. |
| No refusal of snapshots on a nearly full volume | The first design had one | A new snapshot takes no space, and a schedule that cannot create one never deletes one. |

A freeze answers `Blocked`, so an operation that meets it takes a second commit. Keeping such operations in the state and applying
them at the seal would save that commit. It would also need a queue of unbounded size, and results for entries that have already applied.

## Wrong turns

- `saveExtent` sets the epoch in its argument. That was harmless until the cache began to share decoded undo records: a rollback
  then changed a record that a flush might be encoding. Reading the merged code found it, and no test did.
- The first diff listed each parent under a `sync.Once`. Under virtual time the clock stops while a goroutine waits for a mutex, so its test hung.
- `kivo verify` cannot take a snapshot while its filler files exist, since the fault that fills the volume then never ends.
- Seven mistakes were planted in the code: no patch at a rollback, the current epoch at a confirmation, epoch 0 at an erasure, no history of attributes,
  no report of committed records, a scan that ends one epoch early, and a death that decreases. The tests missed the last, which now has its own.
- The simulation passed 48 seeds without the freeze, and 84 without the seal's list of transactions. The hub leads every log, so a cut's commands
  reach all shards at nearly one time. `TestSkewedCutHoldsAPrefixOfAChainOfChanges` delays each command, and finds both mistakes within 10 cuts.
  The simulation now stalls half of the coordinator's commands too, for up to 0.3 s and sometimes 1.8 s. It selects their goroutines by function
  name, so the product needs no hook, and the test fails if none stalls. The workload and the check were already strong enough:

  | Planted mistake | Seeds with snapshots that fail |
  |---|---|
  | None | 0 of 100 |
  | The freeze blocks nothing | 12 of 24: half of a rename, or a published file without its content |
  | The seal lists no transaction | 8 of 24 |
  | A seal succeeds after its freeze has timed out | 2 of 48 |

- Five mistakes were planted in retention, and run on the 24 seeds of CI, of which 8 take snapshots. `kivo fsck` or the audit reported most:

  | Planted mistake | Seeds that fail |
  |---|---|
  | A retained chunk is also queued for collection | 7 |
  | No snapshot counts as a user of a chunk | 7 |
  | A deletion frees rows that another snapshot reads | 6 |
  | A deletion frees chunks that another snapshot reads | 1; `kivo verify` also fails within 30 s |
  | The log's verdict on a swept chunk ignores snapshots | 0; `TestChunkStaysExactlyWhileASnapshotReadsIt` fails |

  No seed lasts the 10 minutes until a sweep. A cluster test that waited for it cost 15 s and missed that mistake too, since the sweep first asks a replica.
  `kivo verify` read only files that the live volume still had, so it now also reads each snapshot's version of the files that are replaced all the time.

## Measurements

`scripts/snapshot-cost.py --snapshots N -- --clients 4 --churn 0 --duration 25` offers 790 requests/s of the publisher's workload through 12 mounts.
The runs alternated, on 16 cores that other work also used. The round trips were 30, 70 and 80 ms. No call failed.

| | No snapshot, 3 runs | 48 snapshots, 3 runs |
|---|---|---|
| `kivo snapshot create`, median and slowest | | 279 to 287 ms; 320 ms |
| Slowest `symlink` meanwhile, east / west / europe (median 33 / 33 / 73 ms) | 51 / 44 / 80 ms | 115 / 104 / 173 ms |
| Save p99 afterwards, east | 71, 70, 76 ms | 70, 73, 91 ms |
| Save p99 afterwards, europe | 161, 155, 156 ms | 161, 154, 172 ms |
| Nodes' CPU time per request | 2,093, 1,905, 1,729 µs | 1,954, 1,967, 2,072 µs |
| Mounts' CPU time per request, which snapshots cannot affect | 746, 672, 623 µs | 702, 713, 778 µs |
| Nodes' allocations per request | 460 to 461, 47.4 KB | 460, 48.2 to 49.2 KB |

A later series on idle cores, at six times the rate, is in docs/benchmarks.md. Its nodes' CPU time also varies by 16%, with the host. Divided by that of
the load generator, whose work is fixed, it is 3.06, 2.98 and 2.94 without snapshots, and 2.97, 3.04 and 3.03 with 48: 2% more at the median.

The times vary by more than the 5% of the goal, and the nodes' CPU time follows that of
the mounts. So these runs show no cost, and cannot exclude one of 5%. The workload mostly writes new files, which copy only their directory's row.

On a busy machine with 32 cores, three nodes and a million files of 16 bytes, one run each:

| Command | Time |
|---|---|
| `kivo snapshot create` | 0.31 s |
| `kivo snapshot diff`, after one change in each of 977 directories of 1,024 files | 0.94 s |
| `kivo fsck --snapshot` | 1.9 s |
| `kivo restore` of 262,144 deleted files | 11.9 s, or 22,000 files/s |

## What is left

- `diff` reads each changed directory in full, from both snapshots, and keeps all changes in memory. A backup of one directory with millions of
  entries should ask the shard for the entries whose epoch is later, and take the removed ones from the index.
- A restore copies data. Sharing a retained chunk with a new file would break the chunk's single interval.
- The history copies a whole row, so an append to a log copies up to 4 KiB of inline data once for each snapshot.

# A simulation that replays from a seed

**Problem.** Five runs of seed 0 of `client/fault_test.go` gave three histories. `testing/synctest` makes time virtual, but goroutine order,
`select`, map order and 21 unseeded random calls still vary, and all processes share one clock. A rare violation could not be replayed.
All figures are from 32 shared cores at a load average of 70 to 640.

| Option | Verdict |
|---|---|
| Extract pure cores from the router, the control leader and the rest, and drive them from an event loop | The first plan; not built. Write-back, locks, transactions, maintenance and the chunk stores block on channels or read the clock in about 200 places, so they would have been models. One new `range` over a map would break replay. |
| Pass a scheduler interface through the product | Not built. The same 200 edits, an indirect call on every hot path, and no cure for map order. |
| Patch the Go runtime under `synctest` | Not built. It depends on runtime internals, and gives no clock per process. |
| Rewrite the source at build time onto a coroutine scheduler | Chosen. The product has no hook, and Pebble, gRPC and the chunk stores run too. |

The price is a second build of all dependencies (3.5 CPU minutes cold, 23 CPU seconds after a change), and a seed whose history changes with any
change of the source. So a seed cannot serve as a regression test: each finding below has a direct test instead.

## What it found

| Finding | First seen in | Fix |
|---|---|---|
| **A rename was not atomic across regions.** Each key was released when its own holders had confirmed. East saw the old name gone, and 84 ms later west, which lagged and leased only the new name, answered `ENOENT`. No node had failed. | 1 of 600 seeds | The names and inodes of a transaction inherit each other's confirmations. `TestNoPartOfARenameIsVisibleBeforeAllAre` |
| Pebble creates a manifest and its marker with one directory sync after both. A power loss that kept only the marker made the node rebuild its store. POSIX allows that order; no real file system was tried. | 1 of 2,846 | Sync the directory before each change of a marker. `TestDatabaseOpensAfterPowerLossDuringAManifestChange` |
| `kivo node compare` timed out or failed when a change of leader lost its proposal. | 8 of 600 | Propose until it commits. `TestComparisonSurvivesALostProposal` |
| It also timed out when one checksum message was lost. | 1 of 3,000 | Repeat the checksum. `TestComparisonSurvivesALostChecksum` |

The shard's random test checks one key at a time, which is why it never saw the first.

## Planted bugs

Each is a change of one or two lines. The count is of seeds 0 to 999 at `051a88d`; the last row is from a few commits earlier. Unchanged, `051a88d` passes seeds 0 to 2,999, of which 375
were replayed with equal hashes: 24 hours of virtual time, 2.9 million reads and listings, 278,000 changes and 63,822 returned leases, in 70 CPU minutes.

| Bug | Seeds that fail | As |
|---|---|---|
| One region's copy acknowledges a chunk | 3 | `fsck` finds a chunk with no copy |
| Sessions are purged without a fence in every shard first | 4 | an append lands under a lost lock |
| Early commit ignores the index in the leader's notice | 10 | a saved change is lost, or a node logs that the leader lacks committed entries |
| A region lease counts from when its renewal applied | 5 | a stale read |
| A client's lease counts from when the reply arrived | 3 | a stale read |

The rates are low, so the 24 seeds of `make test` would catch none of them reliably. CI's 3,000 are needed.

## What failed on the way

- **Porcupine did not finish.** Ten of the first 100 seeds ran past 20 s; those whose stacks showed were in its search, on histories with many operations
  of unknown outcome. The replacement orders reads without branching, and drops configurations that have used more unknown operations than
  another. A workload also stops changing after eight failed or running changes. A test compares the verdicts with Porcupine's on 3,000 small histories.
- **Every directory was in one shard**, first all in shard 0 and then all in shard 1, so no transaction or lock crossed shards. Only a trace showed it.
  The test now prints counts of faults, operations and the shards' counters.
- **Random faults did not catch two bugs.** The early acknowledgement of chunks was caught by 0 of 400 seeds, until an empty disk followed a partition of only
  the chunk connections. The missing fence was caught by 0 of 400, 0 of 600 with a client's renewals blocked, and 0 of 1,000 with its append held until the next holder had
  read. It also needs the purge of one shard to be a second later than that of the other, and the two files in different shards.
- **A reader that blocks at its first miss tests no lease.** The client's lease bug was caught by 1 of 1,000 seeds, and by 3 once readers timed out and
  the delay before a partition more often hit a whole host. The difference is within chance.

## Not covered

The mount and the kernel, TLS, suspend, full disks, damaged or restored disks, bandwidth and TCP's flow control, overload, shared locks,
truncation, hard links, and more than two shards. Tasks switch only where they block and at the product's mutexes, so data races stay with the race detector.

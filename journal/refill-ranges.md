# Refill ranges

Independent tests of quotas found three bugs that [earlier fixes](bug-partial-overwrite-in-full-tenant.md) had left.

| Script in `regression/operator` | Symptom | Cause |
|---|---|---|
| `repeated_partial_overwrite_loses_tail` | In a tenant above its limit, a program wrote a header, truncated the file and got `EDQUOT` for the tail | Only a truncation before the first write kept quota |
| `nearly_full_volume_refuses_refill` | After a daemon restart, an emptied file stayed empty | Only buffered writes, large appends and allocations had an exception, each its own |
| `buffered_shrink_frees_no_quota` | A save got `EDQUOT` for space that `ftruncate` had freed | The refusal did not wait for the buffered truncation |

## What is possible

A database trims its file and keeps it open, another file takes the space, and the database grows again. Freed space must be usable and the limit must hold, so that growth must fail.
Up to it, the calls equal those of a program that replaces a tail. So the tail cannot be kept in every case. It can be kept whenever no other file has taken it.

**Invariant.** While a descriptor is open, no quota refuses the bytes that it has removed, unless its truncation has released them to other files.

A trim releases only what is below the limit, since no other file can use the rest. The shard reports that rest, and the descriptor keeps it as a range of sizes at the end of the old tail.
The file reaches the range only through the released bytes, so the usage never exceeds what it was before the trim. An overwrite whose reservation has ended with its session has the range from 0.

One function, `RefillRange.GetOverlap`, takes the range out of the growth, in the client for buffered changes and in the shard for all others. That replaced the three exceptions.
A change that a quota may refuse first waits for the mount's buffered trims in its tenant, which also makes their ranges known.

## Options

All but the last two were compared by reasoning.

| Option | Verdict |
|---|---|
| Reserve for every truncation | A database frees nothing until it exits |
| The same, until a timeout | A slow program loses its tail, and other writers wait |
| Let the descriptor always grow back | Each of any number of descriptors can exceed the limit by its file's size |
| Do so only if the tenant was above its limit | One allowance above the limit then buys a whole file, any number of times |
| Compute the excess from the shard's maximum | Built, and it failed: a maximum is never below the shard's own usage. Each share now states its excess |
| Separate a truncation only from growth that holds an allowance | Built, and it failed: a buffered refill and the next trim shared a commit, which freed nothing, and the range was gone |

## Emptying after a trim

A later independent test trimmed 6 MiB to 2 MiB, emptied the file through the same descriptor, and got `EDQUOT` at 2 MiB. The range of the overwrite had replaced that of the trim.
The descriptor now keeps the latter as `nextRefill`, which takes over when the file reaches the end of the overwrite. One merged range would also cover the released bytes between the two.
The tests are `operator/emptying_after_trim_drops_refill_range`, `TestEmptyingKeepsTheRangeOfAnEarlierTrim` and `TestEmptyingRecoversNoBytesThatAnotherFileHasTaken`.

## A trim behind the end of an overwrite

Another test emptied a file, filled it to exactly its previous size, trimmed it, and got `EDQUOT` for the tail after a daemon restart (`operator/restart_after_second_trim_loses_refill`).
The growth was within the reservation, so it shared a commit with the trim. The mount ended the overwrite's range. The shard never saw the full size, kept the reservation and reported no excess, and the restart ended that reservation.
A write that completes an overwrite now gets its own commit before a trim, as other growth does. That costs one commit for this sequence, in tenants only.

## Limits

- By reading, trims in several shards within one round of the coordinator each keep the same excess, and a division in flight can undo the lowering of a share. Dividing the excess among the shards would
  instead refuse the plain case in most shards. The overdraft still bounds a tenant's certificate.
- `truncate(2)` has no descriptor, and keeps nothing.
- A refilled range counts as ordinary usage, so it can take the space that a second file's trim has released meanwhile. `operator/refill_takes_space_of_other_trim` is expected to fail.
  Giving the second descriptor a range too was rejected by reasoning, and not built: a third file can take the released space first, and the two refills then exceed the usage before the trims.
  The shard would have to withhold each range from the limit until its descriptor ends, which is a reservation for every trim above the limit.
- A slot has one range, so a daemon restart during such an overwrite drops the range of the earlier trim.
- Until version 5 is finalized, only buffered changes use a range, and a trim gets none.

## Tests and cost

The scripts above, `TestTrimmedTailCanBeWrittenAgain` and `TestRefillNeverRaisesUsageAboveThatBeforeTrim`. `new_session_refuses_preallocated_overwrite` repeated `new_session_ends_overwrite_reservation`, which now has the cases of both.

Outside tenants there is no cost. In one, a write near the limit waits for one more commit if a trim is buffered. A tenant above its limit is divided again after each change of its usage. A slot has 8 more bytes.

# A clock offset evicted write rights at once

Simulation seed 2620 at 558f9b3: an exchange between two directories of one shard never returned. It needs the name rights of both.
Each right was stored with the proposer's wall clock, and evicted by the age that any region's renewal computed from its own. With an offset
above 10 minutes, the next renewal evicted each right, so the replica never held both with their confirmations.

Invariant: an idle time is the difference of two readings of one clock. From cluster version 4 on, a right stores the clock's region.
Idle rights now leave more slowly: the oldest waits for a renewal by its region, and delays those after it. `MaxWriteRightCount` still bounds the table.
An age in log entries was rejected, because the rate of entries depends on the load. A cluster that is not finalized keeps the old rule.

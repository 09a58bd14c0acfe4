# The return of a directory skips keys with their own lease

**Problem.** Short runs of `scripts/hot-shard.sh` hid a cost that grows for minutes. After 90 s at 1.5 times its rates, europe's replica retained and returned a lease 1.4 times
per second. Each return visited every subleased key of the directory twice: to list the keys to keep, and when the loss applied. That took 1.4 s of a 20 s profile, or about
50 ms of CPU time per return, under the mutex. West spent 0.4 s. Nearly all those keys had a lease of their own, from their create or from an earlier return, so no loss could affect them (inferred from the code).

**Decision.** A scope has two lists of subleased keys. A search moves each name or inode that has its own lease to the second, which later searches skip. A return so visits only the keys that were
subleased since the previous one.

**Why that is safe.** Every entry that revokes the lease of a name or an inode lists that key as a change. The replica then recalls all its subleases, which removes the key from the
list, and a snapshot recalls all keys. An own lease holds nothing in a removed directory or for an expired region, so a search visits both lists in those cases.
A temporary check after each entry, that every key of the second lists has its lease, held in the tests of `internal/shard` and in 61 simulated seeds.

| Option | Result |
|---|---|
| Choose the list when the sublease is granted | Rejected on paper. A kept key gets its lease after its sublease. |
| Check the own lease first, and keep one list | Rejected on paper. It saves the walk to the root, but still visits up to 131,072 keys. |
| Return less often | Not tried. The policy weighs round trips, and its choices should not depend on a scan's cost. |

## Measurements

Profiles of europe's node, one run each, on a busy host. The runs differ in rate, age and number of returns, so they show only that the second search is gone.

| | Load; seconds of the run | Returns | Listing the kept keys, s | Applying the loss, s |
|---|---|---|---|---|
| Before | 1.5; 90 to 110 | 27 | 0.85 | 0.59 |
| After | 1.1; 50 to 65 | 6 | 0.14 | no sample |

The first search still costs about 20 ms per return here. It is proportional to the keys that were subleased since the previous return.

**Test.** `TestSearchVisitsKeyWithOwnLeaseOnce`: a second search of 1,001 names visits one.

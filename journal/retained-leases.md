# Retained read leases

## Problem

A write from any other region revoked a region's read leases. In a directory that several regions use, each lookup then went through
the log, often under the kernel's lock of the directory. Europe saved a ninth as many files as with a local lookup, lost every claim of a
spool, and needed a round trip per file for `ls -l`.

## Decision

A region may *retain* a lease on a subtree or on one directory's entries: writes no longer revoke it, and the region confirms each one. The release rule, the clients, write
rights and lock delegations are unchanged. It is a trade-off, so both paths remain, and `internal/shard/shardstate/retention` chooses per subtree.

## Measured

A dev cluster on a shared 32-core host with a load average of 70 to 190, so times are a few ms high and tails are noisy. Counts are exact.
One run of 15 s after 8 s of warm-up, the same build with `lease_retention: off` and `auto`, before the last changes of the policy
below. Triples are east / west / europe in ms. *Ordered* counts the reads that went through the log in all 23 s.

| Case | Off | Auto | Ordered, off | Auto |
|---|---|---|---|---|
| 150 `stat` calls while west replaces packages, p99 | 1,528 / 100 / 2,647 | 91 / 75 / 109 | 565 | 70 |
| 8 processes per mount save into one directory, p50 | 40 / 314 / 637 | **78** / 99 / 99 | 894 | 16 |
| The same, p99 | 73 / 463 / 858 | **88** / 108 / 108 | | |
| The same, saves per second | 193 / 26 / 13 | **101** / 80 / 80 | | |
| Shared gallery, listing, p50 | 4 / 71 / 152 | 6 / 4 / 5 | 332 | 12 |
| First read of a new file there, p50 | 4 / 38 / 78 | 5 / 4 / 4 | | |
| `mkstemp`, write, `close` and `rename`, p50 | 108 / 176 / 377 | **233 / 296** / 297 | 277 | 19 |
| Spool, 2 jobs/s per mount: delivery, p50 | 38 / 78 / 176 | **78 / 99** / 99 | 789 | 78 |
| Claim, p50 | 39 / 110 / none won | **79** / 99 / 99 | | |
| Spool, 4 jobs/s: claims won | 138 / 21 / 2 | 64 / 53 / 66 | 998 | 76 |
| Saves in an owned directory, where others look up 4 names every 4 s, p50 | 38 / 38 / 79 | 38 / 39 / 78 | 152 | 100 |

Bold is the price. In the shared cases a commit costs its floor of 70 / 90 / 90, and no ordered read remained after the warm-up's retention.

### What each further change gains by itself

Each was switched off alone, in two runs. The case is `ls -l` from europe of 1,000 new files while west adds three per second.

| Build | Time, ms | Ordered reads |
|---|---|---|
| Everything | 634, 724 | 6 |
| Without reading ahead of a scan | 1,264, 1,610 | 6, 7 |
| Without the credit for a listing's unleased entries | 1,104, 1,178 | 11, 12 |

Of the six trips, two resolve the path, two read the directory's times, one lists it and one retains it.
Leasing the busy directory's listing to the scanning mount once, to spare its permission checks, changed neither the time nor the number of `GETATTR` calls, and was dropped.

On an idle machine the scan of packages had a p50 of 68 to 118 ms, against 6 to 26 in version 1 (one run had 2,477 in europe). Retention was not the cause: for 2 s after each deployment the top directory
was busy, so its listing was not leased and the kernel asked for its permissions in each of the 150 walks. A mount that walks such a directory now gets the listing, unless
regular files are being added, whose saves must not wait for a dead mount. On the busy host the p50 went from 36 / 35 / 37 to 14 / 13 / 10, and europe's `GETATTR` calls from 10,558 to 3,558.

Retaining a new subdirectory on the lookup that leads to it reduces a new package from 9 trips to 1, as a trace of single `stat` calls and `TestLookupInARetainedDirectoryRetainsANewSubdirectory` show.
Switching it off changed nothing in runs whose packages were in the shard of a retained subtree. It was not timed by itself otherwise.

## The policy

Each subtree has one balance in units of the region's round trip: reads add, and writes subtract the delay that the region adds to them.
That is the counter algorithm for replicating a file. It needs no decay constant, has hysteresis built in, and keeps state only for subtrees that
are read. The alternative, two decaying sums, needs the write history of every directory before its first read.

| Tried | Result | Now |
|---|---|---|
| A threshold of 4 reads | Bursts of 4 lookups retained owned directories, and the owners' p99 went from 45 to 100 | 8 reads. A listing or a mass recall pre-credits the balance instead |
| The delay of overlapping writes counted once | One reader would hold up any number of writers | Once per mount while retained. Before that it still counts once, since a reader that waits for every read cannot show its demand |
| A trial that starts with the whole threshold, doubled up to 4 times | One reader against 50 writers retained 48 times in 10 simulated minutes | A trial starts at 16, with 7 doublings: at most 12 times, for under 0.5% of the time |
| A retained read counted double | In one run west retained europe's directory, at twice the cost of what it saved | It counts once, unless the region also writes there |
| An ancestor counted one read per change of subdirectory | A cold walk of packages that had just been written paid 9 trips for each | It counts all reads for a second after such a change |
| Every retention covered a subtree | Lookups in a directory delayed the owners of its subdirectories in the same shard. For the volume's root, those are unrelated top-level directories | Reads of one directory retain its listing, extended to the inodes of its entries. Only walks retain a subtree |
| The lag was the lower of two consecutive samples at any tick | A holder that lags by 600 ms is level with the others whenever the writer waits for it, so the lag read 0 | Only samples in which the replica was behind count |

A region that also writes counts its reads four times. By total time alone, `mkstemp` and `rename` would stay unretained (661 ms against 826
for the three regions), but europe would have the worst of it, and its lookups block its other processes.

## Returning a lease

A return is a loss of the subtree, so every reader and writer waits for its confirmation. If that needs a recall, one silent mount stalls the owner for 3 s.
Recalling first and logging afterwards avoids the stall. But cache hits are invisible to the replica, so a hot, fully cached library looks idle: its return would
empty the caches, and the misses would retain it again. The return therefore converts the cached keys to leases of their own, in the same entry, and recalls only those past 8,192.

An entry that carries its own confirmation would also save the one trip for which reads wait. It needs protection against resent copies, and safety would
then depend on the list of kept keys. Returns are rare, so the loss stays. For the same reason a replica that has stopped applying returns nothing: it could not
confirm the loss, and its expiry ends the retention.

## Hazards

| Hazard | Rule | Test |
|---|---|---|
| The retainer reads a change that a third region has not confirmed | local reads keep their dependencies | `TestRetainerWaitsForTheConfirmationOfAThirdRegion` |
| A file or directory moves out | the move is a change that the retainer confirms | `TestWriteOfWhatLeftARetainedSubtreeWaitsForTheRetainer` |
| A flapping region stalls writers each time | an expiry ends retentions, and new ones need 5 healthy seconds | `TestFlappingRegionStallsWritersOnce` |
| A return waits for a silent client | see above | `TestReturnWaitsForNoClient` and the two after it |
| A lagging holder slows every write | it returns everything | `TestLaggingRegionReturnsItsRetentions` |
| A wider lease covers the subtree | the retention has its own row | `TestRetentionOutlivesWritesAndTheWiderLeaseThatCoveredIt` |
| Eviction takes the mark, or `rmdir` leaves it | the mark is in the lease's row, which eviction skips and the inode's removal deletes | `TestRetentionIsNoCandidateForEviction`, `TestRemovedDirectoryLeavesNoLeaseRow` |

With `lease_retention: churn`, `kivo verify` passed 887,677 operations in 6 minutes under 31 faults, with 19,951 retentions and 18,688 returns.

## What remains

- The p99 of the scan of packages misses its goal of 150 ms: 129 / 162 / 186 on an idle machine. The scan that meets a new package pays one trip, and
  for 2 s the mount caches neither the names of a busy directory nor the attributes of one that receives files. `ls -l` pays the same two `FUSE` requests per file, and took 0.7 to 1.1 s.
- A listing waits for every unreleased change of its directory, up to 70 / 60 / 20 ms. In the spool at 4 jobs/s its p50 is 49 / 26 / 4.
- Linux serializes the renames between directories of one mount, so a delivery can wait for a claim: its p99 is two commits.
- A file whose inode is in another shard than its directory, after a rename, is outside the retained subtree.
- The first lookups of a directory pay the threshold: 8 trips, 4 to 6 in a region that writes there, and 2 in the hub.

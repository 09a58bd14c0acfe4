# `kivo verify` failed on a starved host without a broken promise

`TestDevClusterKeepsEveryPromiseUnderFaults` failed once in CI, and its output was lost. It was repeated on four cores that other work also used.

| Clusters on the four cores | Failed | Violations |
|---|---|---|
| 2 | 0 of 6 | |
| 3 | 4 of 6 | Calls that took 30 to 37 s, all of them with a rename between directories. Once, lost write leases. |
| 2, and 6 busy loops (in two runs for 45 s only) | 3 of 4 | The same, with up to 57 s. Also `fsync` calls of 36 s, and [one wrong answer](bug-listing-starts-late-timeouts.md). |

- **Renames.** About 8 to 16 callers per mount queue for [the kernel's mutex](bug-serialized-renames.md). One holds it for 0.35 s with two clusters, and the median wait was 12 s with three.
  The volume was serving throughout. Release `d137f2c` has about the same queue: a median of 1.8 s, beside this build's 2.5 s.
  The history now has the times of each such rename, and `availability` times it from the last success of one that was ahead of it. It still reports a stalled holder,
  its waiters, and a rename that later ones pass. Excusing any rename while others succeed would have hidden the last.
- **A plain create of an existing name** within the lease of a cut-off mount counted as a saved change in `minority`. It now counts as a read if another create of that name began before the cut, and no removal followed it. The second reader found that last condition missing.
- **`kivo dev fault pause` waited for two minutes** until every thread was in state T. A thread in state D now counts as stopped; that one was in it is inferred.
- **A successful `kivo owner move` counted as a failed fault,** once, because the starved recorder took over a second to read its output.
- **Lost write leases are not excused.** A restarted node took 8 s to catch up, so the next partition left no quorum, and `close` failed with `EIO` on a mount without a fault.
  Promise 1 allows that, and the check does not. With less than about 1.5 cores the test can therefore still fail.

Of ten later runs with three or four clusters on four cores, nine passed, and the other found the failed fault above. None had a stall over 21 s, so only unit tests have reached the new rule for renames.

**Wrong guesses:** the in-session check, creates that return at their commit, and the router's failover rule. No violation involved the first two.

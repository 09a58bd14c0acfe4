# Hundreds of writers of one file wait over 30 s

- **Found by** reading the cost of the [queues of blocked operations](bug-blocked-operations-starve.md), and then measured.
- **Symptom.** When 600 clients write to one file at once, the last waits about 60 s (three runs), against 35 s in version 2 (one run). No call fails.
- **Cause.** Each writer holds the exclusive lease for one commit, about 90 ms. A rename from another shard holds the name for longer.
- **Wrong guess:** that near clients pass far ones. Waits differ between regions by a factor of at most 1.5 (below), so no other order would remove them.
- **First attempt** (ae00df1, undone). No order of 600 exclusive turns is fast enough, but only a buffered change needs one. A change that has waited 6 s returns its lease unused,
  and commits before its call returns, under a shared `observe` lease. The longest of 600 writes fell from 73-74 s (two runs) to 7.2-8.5 s (four runs), on a loaded machine.
- **Rejected:** committing under no lease. The write could then land after another mount has filled a mapped page, whose write-back would undo it.
- **Why it was undone.** An independent test paused such a writer for 6 s. Its synced write then landed after its `observe` lease had expired, and another mount's mapped page
  undid it in 4 of 7 runs (cause by reading: apply fenced only buffered Writes). Such Writes are [fenced and repeated](bug-mapped-store-undoes-late-change.md) now.
- **Fix.** The same change, on top of that fence. It reuses the path of a write on a nearly full volume, which also waits for its commit and repeats a fenced one.
- **Truncations** stayed out of it at first: committed alone, one shows other mounts an empty file. But a recall commits it alone too, so it now joins in if its grant says that others wait.
  A first version asked whether the lease was recalled, which races with the grant. `TestLongQueueOfTruncationsSharesItsCommits` takes 48 s of virtual time without the change.
  With 300 rewriting clients, no `open` or `write` waited over 13 s in virtual time, which is 6 s for each other region. With `--truncated`, the script's 600 clients took at most 18.8 s (one run, load average over 1,000).
  `WriteFile` of the Go API keeps one exclusive lease for its truncation and its data, so those calls still take turns (by reading).
- **Tests.** `stress/many_writers_wait_over_30_seconds` passed five runs in a row at a load average of over 200. `TestLongQueueOfWritersSharesItsCommits` fails without the fix.
- **Pins** must exclude all other changes, so they took turns even then. Mappings take one, and so do changes of size or attributes beside an `O_RDWR` descriptor.
  `stress/many_pinning_writers_wait_over_30_seconds` is expected to fail.
- **Renames** from other shards onto one name are unchanged too: 4.7 per second in virtual time. `stress/many_renames_onto_one_name_wait_over_30_seconds` took 208 s on that host.
  Each reserves the name, plans with the inode that it holds, prepares and resolves, so no order of turns is fast enough. No fix was built. One candidate is to order a waiting rename just before
  the one that replaces the target next, which makes it a removal of its source. That needs a new kind of transaction, with its own permission checks and events.

300 clients of the Go API, each with a pause of 2 s, in virtual time with the default round trips (one run each). Times cover the whole sequence of calls.

| Change of one file | Per second | Longest in east / west / europe |
|---|---|---|
| Append | 137, all that was offered | 0.1 / 0.2 / 0.4 s |
| Save, and rename from the same directory | 133, all that was offered | 0.2 / 0.2 / 0.4 s |
| Write in place | 11 | 28 / 28 / 28 s |
| Save, and rename from the client's own directory | 7 | 56 / 42 / 38 s |
| `O_TRUNC` and write, before truncations shared commits | 3.5 | 63 / 69 / 83 s |

# A watcher reordered events, failed to start, and delayed a writer

**Found by** independent tests of the connectors.

| How it showed | Cause | Fix |
|---|---|---|
| A marker's `created` preceded the `moved_in` of a rename from another shard that had already returned | Such a rename returns when all shards have prepared it, but entered the change log at its resolution | From cluster version 5 it enters the log at its prepare. A page ends before its directory's first unresolved change, and skips aborted ones. |
| A watch of 200,000 files exited with `EOVERFLOW` beside a bulk load of their shard | The change log wrapped during each listing, and the watcher gave up after eight | The watcher polls after each page of the listing. An overflow only restarts it, and yields a gap. |
| A stopped watcher delayed the next save by 3 s | It kept the leases of its path and listing. An uncached listing alone did not help: the directory's attributes come with a lease on its listing. | All of its reads ask for no lease |

**Order.** A prepare follows the start of its call and precedes the return, so its position is ordered with every call that does not overlap it.
A watch that starts between a prepare and its resolution has no event for it, but its listing waits for the locked name.
A replica that resolves a transaction whose prepare it has not seen, after its restart, yields a gap: its positions must agree with those of other replicas.
At first the finalization of version 5 did so too, which 12 of 3,000 seeds of the simulation reported as a gap without a fault. A replica now notes each prepare of version 4, and records its changes at the resolution.

**Rejected** (reasoned). Later changes of the directory could wait for the resolution, which costs writers a round trip. Their records could be deferred until then,
but a watch that starts in between would repeat acknowledged changes.

**Cost** (reasoned). Events behind a transaction across shards wait for its resolution, also while another participant is unavailable. A watch's start uses no cached listing.

**Tests.** `regression/connectors/watch_reports_later_change_before_rename.py` and `stopped_watcher_delays_writer.py`, `TestIntentKeepsThePositionOfItsPrepare`, `TestPositionAdvancesDuringListing`
and `TestOverflowsDuringStartYieldOneGap`, which replaces the test that required `EOVERFLOW`. `watch_fails_beside_bulk_load.py` has the full size.

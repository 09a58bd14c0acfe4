# Lazy locks without false conflicts

## Problem

A lock costs a commit, 30 to 70 ms, and programs such as SQLite take several per transaction. Unlock and relock should
cost nothing. But a lock that is free on its mount and still held in the log makes `LOCK_NB` elsewhere fail wrongly, and
lets a busy relocker starve everyone else.

## Design (reasoned)

The log grants ranges to *sessions*, and a client arbitrates among its processes. With process owners in the log, a PHP
worker could not reuse the lock that its neighbour had just released.

An unlock without a trip means that the log cannot know whether a lock is in use. Logging "now unused" in the background
does not help: the other mount's request can arrive first. So a non-blocking request waits in the log, and the holder
either returns the range or refuses. A true `EAGAIN` therefore costs two commits. If the holder does not answer for 3 s
the request fails, because the alternative is a non-blocking call that blocks until the session expires.

Strict first-come order deadlocks programs that work on a local disk: a reader waits for its child, which queues behind
a writer, which waits for the reader. No order at all lets overlapping readers starve a writer. A request therefore yields
for 1 s and then overtakes.

The first plan for reclaim was a generation number per inode. It would lose a shared lock whenever another reader came by,
and a byte range whenever any other range was locked. Instead the ended session's ranges stay in the table as
*abandoned*, and a grant erases what conflicts with it. A reclaim succeeds if its ranges are still there.

## Measured

Dev cluster on one 32-core host, real mounts, round trips of 30/70/80 ms. Other work kept the load average between 78
and 124, so the tails are noisy. Old and new ran alternately, three times each. Cells give the range of the three medians
in ms, for east / west / europe. The three changes were built together, and each row exercises the one that it names.

| Change | Case | Before | After |
|---|---|---|---|
| Request the lock beside a pending create | first `flock` of a new file | 69-73 / 70-73 / 151-154 | 35 / 35 / 75-76 |
| Grant the whole file to its only user | SQLite `SELECT` after 1.5 s idle | 77-81 / 75-80 / 150-169 | 39-40 / 40-41 / 81-83 |
| The same | SQLite `INSERT` after 1.5 s idle | 395-435 / 401-419 / 863-872 | 288-304 / 296-307 / 614-634 |
| Pipeline a table's operations | three regions loop on one lock, holding it 5 ms | 6-7 / 6-115 / 204-225 | 165-182 in each |

Pipelining is a trade-off. With one operation in flight per table, a mount's next request waited for the answer to its
release. By our reading, a mount was then missing from the queue for one commit, and the next holder relocked
locally meanwhile. We measured 35 to 41 locks
per second in all, of which europe got 4.5. With pipelining the order is strict: 14 to 18 per second, equally shared. We
kept the strict order. The lost throughput exists only for critical sections that save nothing, since one save outlasts
the gap. The unpipelined version is the parent of the commit "Pipeline lock operations and cut trips from first locks".

## Wrong guesses

- We expected pipelining to halve a lock that arrives while its idle release is in flight. The test showed 34 to 38 ms
  before and after in east. Its timing probably missed the 30 ms window, so that gain is unmeasured.
- Pipelining introduced a livelock, which the seeded test with reordered messages found at once. A release in flight hid
  one part of a new grant. The client returned the other part as unused, which hid that part next, and the request never
  saw both. A client now returns nothing while a release hides a grant.
- Abandoned ranges were first bounded only per shard. Churning readers of one file could have grown its table to
  megabytes, rewritten at every operation. They are now also bounded per table, and a clean exit returns unused ranges.

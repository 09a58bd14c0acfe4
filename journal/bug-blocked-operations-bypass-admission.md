# Blocked operations bypassed admission

**Found by** a review of the design, which measured 8,000 proposals at once after a snapshot, against a window of 2,048.

**Cause.** Intents, uploads, freezes, quotas, sole writers and missing predecessors all gave one outcome, "blocked". The replica did not know which it had met. So it logged
every blocked operation again each 200 ms, and all of them after any withdrawal of a writer or change of any quota. Those retries skipped the queue of admission, but
counted against the window, so the new requests of other clients waited behind them. Requests for write rights skipped it too.

**Fix.** *An operation is proposed again only when the applied state no longer has the cause of its wait, and then passes admission.* `blocked_operations.go` has one predicate per cause.
Apply is unchanged and still decides, so a wrong prediction costs one entry.

| Cause | Before | Now |
|---|---|---|
| Freeze | logged, blocked, and all logged again at once | not logged until the freeze ends, and then within the window |
| Predecessor | 5 entries per second | logged behind the predecessor's entry, so a chain still shares one commit |
| Sole writer | 5 per second, and one per withdrawal in the shard | none until that writer withdraws or is fenced |
| Quota | 5 per second, and one per change of any quota | a dry run of the check repeats those that fit or fail, and one that records the demand |
| Intent, upload, earlier waiter | 5 per second | 1 per second of the log's clock, which keeps its position |

Retries and requests for rights wait in a second flow of their client. They are never shed, because they may hold a claim on a name.

**Tests.** `blocked_operations_test.go` counts the entries of each case.

**Cost.** A create is not accepted early during a freeze, so its `open` waits for that, as its `close` always has. A waiter whose next attempt would fail for another reason learns that after
up to 1 s instead of 200 ms.

**Not done.**

- Removing the waiter's refresh needs a new rule of apply for its expiry.
- Relinquishments of excess leases stay outside admission. They are at most one entry per 100 ms whatever the delay, and each samples other keys. Behind a closed window, or with a cap on those in flight,
  the table of leases would fill, and each refused lease costs further ordered reads.
- Putting retries ahead of all clients' requests was rejected: the 8,000 operations that a freeze has parked for one client would then delay everybody else.

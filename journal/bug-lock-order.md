# Later lock requests overtook earlier ones

- **Found by** independent tests of leases and of histories.
- **Symptom.** Without a fault, waiters in west, europe and west got a lock in the order west, west, europe. A waiting writer went to the end of the queue whenever a reader on its mount got the lock.
- **Cause.** Only the log's queue had an order, and a request left it whenever a local process blocked it or its session got the range. A mount then served all its waiters in one turn.
  A seeded test and a reading found two more cases. A writer overtook one that only its own session's shared range blocked. After a holder's death, the waiter that polled first won.
- **Fix.** Invariant: a request has one position for its whole wait, and both the log and the client serve conflicting requests by it. The position comes from the version of the shard's lock tables, so a client
  that holds the range derives it from its view, without an entry. The log applies this from cluster version 5 on. Before that, it publishes no positions, and clients serve a whole turn.
- **Kept.** A request that no holder blocks still overtakes after 1 s, since [strict order deadlocks correct programs](lock-protocol.md). The manual now says so.
  Requests less than about two round trips apart have no defined order, and neither has one whose mount's earlier waiter is cancelled while its grant is in flight.
- **Rejected.** Arrival times as positions need no entry at all, but a client with a slow clock would always win.
- **Test.** `regression/locks/later_lock_request_overtakes.py`, `regression/locks/lock_waiter_loses_its_position.py` and `lockclient/order_test.go`.
- **Cost** (counted in the code). Uncontended locks, and waiters within one mount, take no further entry. A request behind another waiter of a mount that lacks the range takes at most one.
  Waiters that alternate between mounts take one handover each, where a turn once served all of a mount's. A waiter that is cut off with the holder delays the others until its session ends.
- **Cost** (measured in virtual time, with the fixture of `lockclient`: a round trip of 40 ms, three clients with ten writers each, locks of 5 ms, no saves). Without a pause between locks, the rate
  falls from 111 to 76 per second. With random pauses of up to 1 s, it falls from 50 to 32. The entries per lock double, from 0.1 and 0.6.

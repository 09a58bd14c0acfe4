# One blocked operation slowed its key permanently

- **Found by** an independent test of the core.
- **Symptom.** After one hard link from another shard, the appends of 36 mounts to a log fell from 209 to 10 per second and stayed there. Renames onto one name did the same.
- **Cause.** The [queues of blocked operations](bug-blocked-operations-starve.md) were strictly ordered, and only the first waiter is proposed again.
  A queue therefore drained at one operation per commit, and every new operation joined it.
- **Fix.** A waiter needs protection only from operations that hold its key afterwards, outdate its plan or fence it. So appends without unconfirmed chunks
  pass each other, and so do transactions of one shard and attribute changes without a lease. Neither class passes a waiter outside it.
- **Rejected by reasoning.** Letting all writes without an upload pass each other: a later lease holder would then fence a blocked buffered write, and lose it.
- **Tests.** `regression/stress/append_convoy.py`, `replace_convoy.py`; `TestQueueOfOneWaitClassDrainsInOneCommit`, `TestAppendsPassNoWaiterOfAnotherWaitClass`.
- **Cost** (reasoned). Up to two more range reads per claim while a shard has waiters. Measured, the appends ran at 153 to 186 per second both before and after the link (three runs on a busy host).

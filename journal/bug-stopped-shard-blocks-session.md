# One stopped shard kept a mount from all healthy shards

- **Found by** a review of the design, and reproduced by an independent test.
- **Symptom.** With two of four shards stopped, a mount that had been cut off for 14 s got `EIO` for the others too.
- **Cause.** A new session opened only once its predecessor was fenced in every shard. The invariant is narrower: no shard may apply an operation of the predecessor after one of the successor.
- **Fix.** Once the removal of the predecessor is overdue, the session opens with the chain of its remaining predecessors. The client has each shard fence them, and sends it nothing before that.
- **What remains.** Locks are still released only after a fence in every shard, because a lock may guard a file of the stopped shard, where a delayed write could land under the next holder. So a client that holds locks waits for the shard or for their release, and so does any waiter for an ended session's lock.
- **Failed attempt.** Letting a lock holder open its session early too made its reads work in `regression/locks/stopped_shard_blocks_lock_holder.py`, but a create then failed with `EIO`.
  By reading, the predecessor still holds the lock, so the reclaim fails, and a lock that would have survived is lost. The script is expected to fail.
- **Test.** `regression/leads/stopped_shard_blocks_healthy_shards.py`, `TestShardGetsNoRequestBeforeItHasFencedThePredecessor` and `TestOpeningThatSkipsTheFenceListsEveryRemainingPredecessor`.
- **Cost** (reasoned). None while all shards run. Otherwise one more entry per shard and session, and retries against the stopped shard.

# `kivo status` called a volume without any chunk healthy

- **Found by** an independent test of the operator's tools.
- **Symptom.** All nodes started without `chunks/`. The status stayed HEALTHY, also after a read had failed.
- **Cause.** The stores were compared only with each other, and a read that found no copy recorded nothing.
- **Fix.** Each node audits the references of the shards that it leads, and each chunk that it has denied to a reader. A referenced chunk without a reachable copy is a problem until it has one or its file is gone.
- **Limit.** A loss that nobody reads shows only when the scan reaches it, which takes hours for 150 million files: any one reference may be the missing one. `kivo fsck` checks all at once.
  The first scan began 10 minutes after a start, and now begins after 30 s (`status_misses_unread_lost_chunks`).
- **Test.** `regression/operator/status_is_healthy_without_chunks.py`.
- **Cost** (reasoned, not timed). Per node and second, at most one scan of 1,024 extents and one lookup of those in each region.

# Added nodes destroyed a restored cluster that was running

**Since.** A restore is [declared](declared-restores.md) in version 4, and only an operator abandons a node. The tests of automatic
abandonment were deleted or rewritten.

- **Found by** an independent test of the operator's procedures.
- **Symptom.** Nodes that were added after the backup started beside the restored, healthy cluster, whose `cluster.yaml` listed them. All restored nodes discarded their replicas, and later saves were lost.
- **Cause.** Two conflicting peers in two regions counted as proof that a disk is old, even before the peers with which it was running had answered.
- **Fix.** A running disk is stale only if its trusted peers in other regions accept the conflicting history: each that is up, and at least one.
- **First attempt.** One such peer sufficed. With a restored node down, another still discarded its replicas in 1 of 2 runs. Inferred cause: an added node that has been rebuilt accepts any history.
- **Tests.** `added_nodes_destroy_running_restored_cluster`, `TestRunningDiskIsStaleOnlyIfItsTrustedPeersConfirm`.
- **Cost** (reasoned). An old disk that has passed validation rebuilds only once those peers have compared themselves.
- **Second symptom.** An added node could stay without a leader for the shards that moved to it.
  Inferred cause: two rebuilt nodes counted each other as abandoned, ignored each other's answers, and so never sent their new positions. Repeating the request for validation did not help.
- **Second fix.** The answer of an abandoned peer counts once its durable generation shows that it has discarded its replicas.
  `added_node_stalls_after_restore` and `TestAbandonedPeerIsVerifiedOnceItAnswersInANewGeneration` test it.

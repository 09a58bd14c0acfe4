# A restored node discarded its replicas for a conflict that had ended

- **Found by** an independent test of the fixes for restores.
- **Symptom.** A restored node saw a conflict with a node that had missed the restore, and was cut off while that one rebuilt. It then discarded every replica, and three groups had no leader.
  `two_missed_nodes_destroy_restored_cluster` failed once with the same status; that it had the same cause is inferred.
- **Cause.** Its stored conflict concerned the peer's old generation. Its trusted peers had verified the new one, which it took for their acceptance of the old history.
- **Fix.** An answer names the generation of each verified node. A running disk is not discarded while a trusted peer has verified a later generation than that of the conflict.
- **Tests.** `operator/ended_conflict_discards_restored_node`, `TestRunningDiskIsStaleOnlyIfItsTrustedPeersConfirm`.
- **Cost** (reasoned). One more field in the answers of disk validation.
- **Remains** (reasoned, not reproduced). A disk that is not yet validated makes no such comparison.

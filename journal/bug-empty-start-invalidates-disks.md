# A start on an empty directory invalidated the real disk

- **Found by** an independent test of the operator's procedures.
- **Symptom.** Two nodes started once before their file systems were mounted. Back on their intact disks, both discarded every replica. A restore of one node at a time ended the same way.
- **Cause.** An empty disk started a new generation after one peer's answer, although it could rebuild nothing. That peer then took the real disk for an old copy.
- **Fix.** An empty disk starts a generation only when both other replicas of each of its groups are known to exist.
- **Tests.** `empty_start_invalidates_intact_disks`, `restore_one_node_at_a_time_has_no_quorum`.
- **Cost** (reasoned). With several nodes per region, an empty node rebuilds none of its groups while one of them lacks another replica.

# `kivo status` followed the map of a node that a restore had excluded

- **Found by** an independent test of the operator's procedures.
- **Symptom.** While a node that was added after the backup ran, `kivo status` reported an outdated cluster map on the restored nodes, and `--wait-healthy` timed out. Mounts were not misled.
- **Cause.** The collector adopted the highest map version of any node in the administrator's `cluster.yaml`. Versions of two histories are not comparable.
- **Fix.** It ignores the map of a node that a member of the control log's quorum does not list, or has rejected. Such a quorum also replaces a higher version from an earlier poll.
  `kivo node` and `kivo fsck` use the same collector.
- **Tests.** `status_follows_ignored_node`, `TestCollectorAdoptsOnlyTheMapOfTheCurrentHistory`.
- **Cost** (reasoned). None.
- **Remains** (reasoned). The highest version still wins while the restored control log has no quorum, or if both histories have one and each lacks a member of the other's.

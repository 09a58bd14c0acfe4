# `kivo status` follows the map of a node that a restore has excluded (open)

- **Found by** an independent test of the operator's procedures.
- **Symptom.** While a node that was added after the backup runs, `kivo status` reports an outdated cluster map on the restored nodes, and `--wait-healthy` times out. Mounts were not misled.
- **Cause.** `Collector.requestReport` adopts the highest map version of any node in the administrator's `cluster.yaml`. Versions of two histories are not comparable.
- **Not tried.** Adopting only the map of nodes that have the control log's quorum. Stopping the added node avoids the bug.
- **Test.** `status_follows_ignored_node` is expected to fail.

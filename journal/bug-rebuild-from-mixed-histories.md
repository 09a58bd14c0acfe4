# A rebuild mixed two histories, or waited for a removed node

- **Found by** an independent test of the operator's procedures.
- **Symptom.** East and west were restored, europe was wiped, and a later node still ran: the restored nodes discarded every replica.
  Separately, a node on an old copy waited indefinitely after another region's node had been replaced.
- **Cause.** An empty disk adopted any newer map, counted replicas of both histories, and then confirmed every peer. An old disk could ask only the nodes of its own map.
- **Fix.** An empty or old disk joins only a set of peers that have verified each other, and that has a quorum in the control log and in each of its groups. It takes only their map.
  A peer's group that still has a leader 3 s after the first request proves a quorum, also with a node that the disk does not know.
  It trusts any other peer only once one of those has.
- **Failed attempt.** Judging the other peers once, at the start of the rebuild, failed the script in 1 of 2 runs. The inferred cause: the restored nodes had not met the later one yet.
- **Tests.** `wiped_region_makes_restored_regions_discard`, `old_copy_waits_for_removed_node`.
- **Cost** (reasoned). An old disk now waits, as an empty one did, until all its groups can be rebuilt.

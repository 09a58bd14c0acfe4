# The removal of a dead node never ended beside an empty disk

- **Found by** an independent test of [an earlier fix](bug-group-leaves-last-copy.md).
- **Symptom.** Two nodes died with the only copies of some chunks. One started on an empty disk, as the runbook says, and `kivo node remove` of the other never returned.
- **Cause.** The empty node refills until it has compared with the dead one. Beside a refilling node, a group left the dead one only if no chunk was missing.
- **Fix.** A refilling node may be a successor, whose predecessor still has the chunks, or may have lost its disk. It is the latter if every node of its region
  reports, and none keeps a group that has moved away. Only then, and only if the operator drains or removes the dead node, its groups leave without the check.
- **Tests.** `empty_disk_does_not_release_dead_node`, `TestDrainGivesUpChunksOnlyBesideAnEmptyDisk`.
- **Cost** (reasoned). A drain that began before the two faults also gives up those chunks. While the empty node's region has another node down or a leftover group,
  the removal still waits; starting the dead node on an empty disk too ends that.

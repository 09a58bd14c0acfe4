# The wrong nodes counted as witnesses

- **Found by** an independent test of consensus.
- **Symptom.** A node on an old copy stopped waiting when the awaited peer started on an empty disk, and served old data. Conversely, a node waited for a dead peer of its own region.
- **Cause.** Any initialized peer counted as having confirmed the disk, and any peer as a possible partner in a quorum.
- **Fix.** A peer confirms a disk only with a position that it received itself since it last lost state. Peers of the same region are not awaited.
- **Tests.** `TestEmptyDiskIsNoWitness`, `empty_disk_confirms_old_copy`, `node_waits_for_peer_of_own_region`, `returning_node_waits_for_own_region`.
- **Cost** (reasoned). If the only witness has lost its disk, a current disk needs `trust-disk` too.
- **Regression.** The simulation then found a node that waited for a peer that had rebuilt its disk before their last contact, and had used none of its messages since.
  A contact now records the peer's generation, and only a later one disqualifies it. Where the only witness really is lost, the simulation now runs `trust-disk`, as the runbook says.
  Measured with only crashes, stops and one wipe as faults, 5 of 108 runs with a wipe needed that.
- **That wait is forced.** Let europe be down. In one history east stops at time T and west is wiped. In the other, east's disk is copied at T, the two save a file, west is wiped and east gets the copy.
  All three disks are then equal in both, and resuming in the second serves old data. `current_disk_waits_for_wiped_witness` is expected to fail.

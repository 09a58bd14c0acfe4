# Large placement groups overfilled a neighbour

- **Found by** an independent test of the operator's procedures.
- **Symptom.** On a volume that was 57% full, a node went out, its neighbour filled up, and all saves failed with `ENOSPC`.
- **Cause.** The controller took one mean for the size of every group. Groups differ once writers have avoided some.
- **Fix.** Nodes report the size of each group.
- **Tests.** `TestSpaceForAMoveCountsEachGroupAtItsSize`, `uneven_groups_overfill_neighbour`.
- **Cost** (reasoned). About 6 bytes per group in each report.

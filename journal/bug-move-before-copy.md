# Data left a node before its replacement existed

- **Found by** an independent test of the operator's procedures.
- **Symptom.** `kivo node remove` finished while the successor was down and incomplete, and files later lost all copies. Placement groups also moved while another region lagged.
- **Cause.** A missing report counted as nothing left to copy, and reports omitted lagging groups.
- **Fix.** A successor without a report counts as lacking all its groups. A lagging node blocks moves off live nodes.
- **Tests.** `TestDrainNeedsAReportOfTheNodeOrItsSuccessor`, `TestNoPlacementGroupLeavesALiveNodeWhileARegionLags`, `node_remove_finishes_before_copy`, `move_ignores_lagging_region`.
- **Cost** (reasoned). Drains and rebalancing pause while a partner lags or lacks a direct link.

# A node with 2 s of delay could not be removed

- **Found by** an independent test of node replacement.
- **Symptom.** `kivo node remove` did not finish within 90 s. The removal of a killed node does.
- **Cause** (inferred). The node's report exceeds `reportTimeout`, so it counts as up with an incomplete report, for which the planner waits.
- **Fix.** A draining node whose report is late counts as down, so its removal takes the path of a dead node, with the same checks of the other copies.
- **Rejected by reasoning.** The same rule for active nodes: an overloaded node would be marked out, and its rebuild would add load.
- **Test.** `operator/delayed_node_cannot_be_removed`.

# A node with 2 s of delay cannot be removed (open)

- **Found by** an independent test of node replacement.
- **Symptom.** `kivo node remove` did not finish within 90 s. The removal of a killed node does.
- **Cause** (inferred). The node's report exceeds `reportTimeout`, so it counts as up with an incomplete report, for which the planner waits.
- **Fix.** None was attempted.
- **Test.** `operator/delayed_node_cannot_be_removed`, which is expected to fail.

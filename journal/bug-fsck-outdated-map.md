# `kivo fsck` reported lost chunks after a node was added

- **Found by** an independent test of the operator's tools.
- **Symptom.** Up to 184 times "no reachable region has chunk" on a sound volume.
- **Cause.** It fetched the cluster map once, and kept asking nodes whose groups had moved.
- **Fix.** Before it accepts that a chunk has no copy, it fetches the map, and asks again if that has changed.
- **Test.** `regression/operator/fsck_reports_loss_after_node_add.py`.
- **Cost** (reasoned, not timed). One poll of all nodes per batch with a missing chunk.

# Rewrites under a snapshot took the space for repairs

- **Found by** an independent test of the nodes.
- **Symptom.** Stores were 75% full, and files under a snapshot were truncated. The stores grew to 95%, a damaged chunk was never repaired, and every save failed.
- **Cause.** A rewrite may use the reserve for repair, because it frees more than it copies. It frees nothing while a snapshot retains the old chunk.
- **Fix.** *Only work that frees space at once may use a reserve.* The leader checks each pack's sources just before it reads them, and marks the upload as deferrable if a snapshot
  retains one. `getRequiredFreeBytes` and `mayUseReserve` then refuse it unless an eighth of each store's space for uploads stays free. The file stays queued, and is no failure.
  Its dead bytes count as no pending garbage either, or saves would wait a minute for them.
- **Rejected by reasoning.** Never rewriting retained chunks: under a schedule some snapshot always has them, so dead bytes would stay for good.
  Asking the node's own view of free space before the upload: that is a second old, in which a node copies 64 MiB.
- **Cost.** A volume that stays short of space, and always has a snapshot of such a chunk, keeps its dead bytes. A snapshot that is taken during a rewrite can still put the
  packs in flight, at most 32 MiB per node, into the reserve. A node of version 4 ignores the mark.
- **Tests.** `regression/data/rewrites_under_snapshot_block_repair.py`, which now also saves a file, and `TestRewriteThatFreesNothingWaitsWhileSpaceIsShort`.

# Two nodes without a shard lost saved data

- **Found by** a review of [colocation](bug-one-node-per-shard.md), which exempted nodes without a shard.
- **Symptom.** Two such nodes lost their disks after 200 saves. 5 files were unreadable if europe was slow, and 78 if it was cut off.
- **Cause.** Any two nodes acknowledged an upload. Placement was the only safeguard, and it cannot give every pair a shard.
- **Fix.** The invariant moved to the acknowledgement: two copies suffice only on nodes that share a shard, or if the third node has failed. Recovery applies the same rule.
  While a node is down, writers avoid groups whose other two share no shard. This also covers moves, upgrades and a nearly full volume.
- **Rejected by reasoning.** Storing nothing on such nodes: their space and bandwidth would be lost. Never accepting two such copies: a region's failure could then stop all uploads.
- **Tests.** `shardless_nodes_lose_chunks`, `shardless_nodes_lose_chunks_in_outage`, the chunk server's `colocation_test.go`.
  `two_out_nodes_hide_missing_chunks` relied on the bug for its trigger. It now fills the other nodes first, and fails to run if no chunk is missing.
- **Cost** (reasoned). Uploads to such groups wait for the farthest region, or up to 4 s for a degraded node. During an outage, nodes without a shard take data last.
- **Remains.** Faults on all three nodes of a group can lose data although no shard has lost its quorum.
  `shardless_nodes_lose_chunks_in_outage` lost 1 of 200 files in one run, so it is listed as an expected failure. The inferred cause is an upload that chose its group
  before the third node counted as down. No fix was attempted.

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
  The claim that data survives the loss of one node per shard is therefore withdrawn.

## The writer's view was too old

`shardless_nodes_lose_chunks_in_outage` lost 1 of 200 files in one run. An idle writer's view of the nodes is up to 10 s old, so it chose such a group
after the third node had failed. `TestUnsafePairRefusesUploadsOnlyWhileASafeGroupIsUsable` reproduces that every time. The nodes now refuse the upload.

| How to make the writer leave the group | Verdict (from the code of version 3 clients) |
|---|---|
| `ErrRefused` or `ErrNoSpace` | `close` fails |
| `ErrUnavailable` alone | It retries the same group for 10 minutes |
| `ErrUnavailable`, and the group is reported as unready | Chosen. The group then has no quorum in its view, and it leaves after 3 s |
| Refuse when the two copies are already stored | Recovery finds both and confirms the write, so nothing is gained |

A node refuses only while the reports show a safe group with space, so some group always accepts. A third node's own unreadiness is
no reason to refuse, because two nodes would then keep each other refusing after the outage.

The first version gave a false `ENOSPC` in `two_out_nodes_hide_missing_chunks`: when the last safe group filled, the writer's view still showed the others as unready.
A full node now answers with the error that makes writers wait for space, while an unsafe pair has some.

# The loss of one node per shard lost file data

- **Found by** an independent test of the operator's procedures.
- **Symptom.** With two nodes per region and a slow third region, two nodes that share no shard lost their disks right after some saves. 35 of 200 saved files were unreadable.
- **Cause.** Any two nodes of a placement group acknowledge an upload, and groups were placed without regard to shards.
- **Fix.** The missing invariant: each pair of a group's nodes shares a shard. New clusters start that way (`version: 2` in `cluster.yaml`). Writers avoid other groups,
  which protects new data of older clusters at once. The controller swaps groups towards the invariant, and gives nodes that join different regions the same shards.
- **Failed attempts.** Rewording the promise fixed nothing. With swaps alone, adding a node to each region of two left 86 of 256 groups unused, because each new node got other shards; now it leaves 1.
- **Tests.** `one_node_per_shard_loses_chunks`, `TestWritersChooseColocatedGroups`, and `colocation_test.go` of the controller.
- **Cost.** Counted on the planner alone, with 256 groups and 2 to 20 nodes per region:

  | Case | Result |
  |---|---|
  | Upgrade, 2 nodes per region | 86 groups are copied once: a third of the volume |
  | Upgrade, 3 or more | 400 to 644 copies: up to 2.5 times the volume. Up to 2 groups are left over. |
  | One node is added to or drained from one region | Writers avoid up to 24 groups with 16 or more shards, and 42 with 4, until the others are full. |

  Reasoned, not timed: a slow node now also idles its partner in each other region, which lowers the peak bandwidth of a large cluster.
- **Remains.** A group still takes data without the invariant if one of its nodes has no shard, or if all other groups are full or lack a quorum. A move breaks it until its copy is complete.
  It cannot hold in general. With more nodes than shards, all nodes without a shard may be lost together, so they could store nothing.
  And with the third region down, equal shares on 19 and 20 nodes need the acknowledging pairs to connect all 39, which takes 38 shards.
  [A later fix](bug-shardless-pair-acknowledges.md) makes such groups wait for the third copy.

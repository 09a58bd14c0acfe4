# Groups of two dead nodes kept one copy

- **Found by** an independent test of the operator's procedures, as the cost of [an earlier fix](bug-two-lost-nodes-hide-chunks.md).
- **Symptom.** Two nodes that share no shard died. Their common groups were never rebuilt, and `kivo node remove` never returned.
- **Cause.** The two may have acknowledged a chunk by themselves, and the third store cannot tell.
- **Wrong guess.** That nothing can tell. The shards still have their quorums, and know every chunk that a file needs.
- **Fix.** The controller lists the groups' chunks in every shard, with both outcomes of each unconfirmed write. It moves a group whose third node has them all.
  A result counts only while both nodes stay lost and the third stays up with no refill.
- **Tests.** `two_dead_nodes_of_one_group_stay`, `last_copy_test.go`. `TestGroupIsIncompleteIfItsSurvivorsLackAReferencedChunk` shows that an incomplete group is rejected.
- **Cost** (reasoned). One scan of all extents, repeated for a fifth of the time while a chunk is missing.
- **Remains** (reasoned). A third node that restarts meanwhile counts as refilling, so its groups wait as before.
  If it was unreachable just before the two died, the check misses their chunks that were not committed yet, and their refusals are gone.

# A rebuilt node made another discard its current replicas

**Since.** A restore is [declared](declared-restores.md) in version 4, and only an operator abandons a node. The tests of automatic
abandonment were deleted or rewritten.

- **Found by** an independent test of the operator's procedures.
- **Symptom.** Two nodes of a region returned after `kivo node trust-disk`, and the first was cut off while the second rebuilt. When the partition ended, the second discarded its replicas again.
  With another region's node down, two shards had no quorum; with its disk lost, their files were lost.
- **Cause.** A rebuilt node abandons a foreign peer with which two regions report a conflict. It counted stored answers from before that peer's new generation, and abandoned the new one.
- **First attempt.** An answer counted only if it arrived 3 s after the foreign peer had shown its generation. The script passed, but a delayed answer would still have counted.
- **Fix.** A reported conflict names the generation that it concerns, and no later generation is abandoned for it.
- **Tests.** `rebuilt_node_abandons_rebuilt_peer`, `TestForeignPeerIsAbandonedOnlyForAConflictWithItsCurrentGeneration`, `TestAnswerNamesTheGenerationOfEachConflict`.
- **Cost** (reasoned). One more field in the answers of disk validation.

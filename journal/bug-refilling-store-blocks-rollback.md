# An abandoned upload to a refilling group blocked its file during an outage (partly open)

- **Found by** an independent test of an upgrade under faults.
- **Symptom.** Europe failed while groups were swapped towards [colocation](bug-one-node-per-shard.md). A mount was later cut off during 256 overwrites. Reads of 3 to 11 of those files hung until europe returned, in 3 of 3 runs.
- **Cause.** The new store of a moved group acknowledges once its predecessor has answered, but refuses only after a refill from both other regions. Writers used the group, and recovery never got two refusals.
- **Fix.** Nodes report such groups. Writers prefer any group with space in which two working stores can refuse.
- **Rejected by reasoning.** Reporting them as unready: writers could not tell them from groups without a quorum. Undoing the swaps: two lost disks would lose data again, and a drain has the same gap.
- **Tests.** `TestWritersAvoidAGroupThatCannotRollBackAnUpload`. The script that found it needs the previous release, so CI does not run it.
- **Cost** (reasoned). During an outage, uploads use fewer groups, and may use groups that are not colocated.
- **Second fix.** With every group refilling, `region_loss_during_refill_blocks_file` still left 62 of 128 reads hanging. The missing invariant: a write precedes its chunks into the log only if recovery can decide it.
  While a store of the group refills, or two have failed, the commit now follows the upload, as it does under overload. That holds before a region fails, too.
  Tests: that script, and `TestCommitFollowsAnUploadThatRecoveryMightNotRollBack`. Cost (reasoned): a second round trip for those saves.
- **Rejected by reasoning.** Letting the previous node of a moved group refuse. It does nothing for a lost disk, and a store that can refuse with one partner breaks the proof by which its next run acknowledges with one.
- **Remains.** A writer learns of a refill within 10 s. If it starts an upload before that, and both it and another region fail before any copy is stored, the file blocks until that region returns. Nothing is lost.
  After a lost disk no fix exists: that disk and the failed region may have acknowledged the chunk.

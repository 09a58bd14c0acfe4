# A damaged copy passed for the last copy of a chunk

- **Found by** an independent test of the fixes for lost nodes, as a lead from reading the code.
- **Symptom.** Two nodes of a placement group died with intact disks, and the third had a damaged chunk that nothing had read. Both removals succeeded, and the file gave `EIO`.
- **Cause.** The check of the survivors used `Locate`, which reads only a store's index.
- **Failed reproduction.** On a small volume the script passed 3 of 3 runs. The group leaves one lost node at a time, and the first refill read the chunk before the second check.
  A cut link now delays that refill, as the size of a real volume does.
- **Fix.** The check uses `Verify`, for which each node reads its copies from the disk and compares their checksums.
- **Regression.** An independent test of this fix found that a call to a disk with 150 ms per read timed out at every check, so its groups kept one copy. `Verify` now answers for a prefix after 5 s.
  With 4 concurrent reads, that test still found degraded chunks after 100 s.
- **Tests.** `TestVerifyChunksFinishesOnASlowDisk`, `slow_last_copy_is_never_replicated`, `damaged_copy_passes_for_last_copy`, `TestVerifyChunksCountsOnlyCopiesThatMatchTheirChecksums`.
- **Cost** (reasoned). Each check reads all data of those groups on their survivors, 32 chunks at a time per node and not limited by `repair_rate`. Their refill starts that much later.
- **Remains** (reasoned). Damage that arises between the check and the refill is a third fault, and loses the chunk if both nodes are removed.

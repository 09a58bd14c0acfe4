# A damaged manifest lost chunks silently

- **Found by** an independent test of file data.
- **Symptom.** After a flipped bit in the last record of the chunk index's manifest, a node lacked 40% of its chunks and reported itself healthy.
- **Cause.** Pebble takes that record for a torn write and drops its table, but replays the newer write-ahead log, which has the counters and cursors. The store assumed that only a suffix is ever lost.
- **Fix.** Each batch stores its number and deletes its predecessor's, so a gap leaves evidence. The chunk index is then rebuilt. The Raft log store, which could have lost a vote that way, has the same check.
- **Tests.** `TestBatchChainDetectsEveryGapButNoLostSuffix`, `damaged_index_manifest_loses_chunks`.
- **Cost** (reasoned). Two more keys of 9 bytes in each batch.

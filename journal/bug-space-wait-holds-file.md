# A write that waited for space held its file

- **Found by** an independent test that checked a history of calls.
- **Symptom.** On a full volume with a deleted file that was still open, an append waited a minute for `ENOSPC`. A read of its file, and another mount's truncation, waited with it.
- **Causes.** The upload waited inside its commit, which holds the write lease and which reads wait for. And nodes counted open files as garbage that is about to be freed.
- **Fix 1.** *A wait for space holds nothing that a read needs.* The commit of a write that has not returned fails at once, which has no effect. `applyChange` sleeps without a lease, and repeats the write.
- **Fix 2.** While a store is short of space, its node asks the collection rounds which of the oldest unlinked files are open. A client that has been refused for 15 s stops waiting for those.
- **Rejected by reasoning.** A timeout of 25 s for all garbage: it turns the [wait for a dead mount](bug-departed-mount-delays-free-space.md) into a false `ENOSPC`.
  No wait at all for open files: nodes learn of a `close` only in the next round, so a program that closes a temporary file and writes another would fail.
- **Result.** In the script, the read took 0.0 s, the truncation 0.2 s and the appends 15.7 s (one run).
- **Remains** (by reading). Buffered changes cannot be repeated by their call, so they keep their lease while they wait, and so does a write under a lease that its caller holds, such as that of `WriteFile`, whose truncation must not show without it.
  Linux holds the inode's lock during a write, so a truncation on the same mount waits. A mount that has already waited its 15 s gets `ENOSPC` for a few seconds after the `close`.
- **Cost.** Each attempt, at most one per second after the first few, recalls the file's readers. A node that is short of space and has unlinked files asks for one more round per second.
- **Tests.** `regression/data/full_volume_blocks_read_and_truncation.py`, which now also requires the read to overtake the append, `TestOrphanIsOpenOnlyByARecentRound`, and the chunk server's test of a full store.

# No alert reported lost chunks

- **Found by** a review of the known issues.
- **Symptom.** `kivo status` reported chunks without a copy, but no metric did.
- **Cause.** The [audit](bug-healthy-without-chunks.md) published its result only in the status.
- **Fix.** The gauge `kivo_chunk_missing`, and the alert `KivoChunkMissing`. A loss that nobody reads still shows only when the audit reaches it.
- **Tests.** `operator/missing_chunks_have_no_metric`, which failed before, and `TestAlertRules`.
- **Cost** (reasoned). None.

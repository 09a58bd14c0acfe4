# An emptied file reserved only its committed size

- **Found by** an independent test of quotas.
- **Symptom.** A program extended a file, and emptied it while that write was buffered. Another file took the remaining quota, and the rewrite failed with `EDQUOT`.
- **Cause.** The extension and the truncation shared a commit, so the shard never saw the larger size.
- **Fix.** In a tenant, a truncation that shrinks the file does not join a commit that has extended it. [Refill ranges](refill-ranges.md) need that too.
- **Test.** `operator/emptied_file_reserves_only_committed_size`.
- **Cost.** One more log entry for such a truncation.

# A truncated file grew back beyond the quota

- **Found by** an independent test of quotas.
- **Symptom.** One mount stored 28 to 35 MiB under a limit of 8 MiB, after `truncate(2)` had emptied logs that had buffered writes.
- **Cause.** The reply to the write raised the client's estimate of the size again, although a truncation was queued behind it. Growth up to that size then needed no allowance.
- **Fix.** A reply raises the estimate only if no later commit truncates the file.
- **Test.** `operator/truncated_file_regrows_beyond_quota`.
- **Cost.** A scan of the file's unfinished commits for each reply in a tenant.

# A batch that waited for a quota failed with `EINVAL`

- **Found by** an independent test of the manual's procedures.
- **How it showed.** `kivo import`, `restore`, `backup restore` and `cp -r` into a tenant with a size limit failed for most small files, although they fitted. Version 4 was not affected.
- **Cause.** A batch whose first file exceeds the shard's share is blocked and proposed again. Its guard had already stored an intent, which the repetition then took for a duplicate.
- **Fix.** A blocked operation leaves no state that its repetition conflicts with. The batch checks that quota before its guard. No other operation blocks after it has stored an intent.
- **Test.** `operator/bulk_copy_under_quota_fails_with_einval`.
- **Cost.** One more check of the quota for each batch.

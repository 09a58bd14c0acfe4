# Released ranges caused ENOLCK

- **Found by** an independent test of locks.
- **Symptom.** With at most 192 locked ranges in a file, requests failed with `ENOLCK`.
- **Cause.** A busy mount kept up to 4,096 released ranges for relocking, and they counted against the file's 16,384.
- **Fix.** A mount keeps released ranges only while it has at most four ranges of the file.
- **Test.** `regression/locks/released_ranges_cause_enolck.py` and `TestBusyTableReturnsReleasedRanges`.
- **Cost** (reasoned). Relocking one of many records of a shared file takes a commit.
- **Not covered.** Those four ranges per mount, and returns in flight, still count: 3,600 with 900 mounts on one file.

# `kivo sync` stored a torn copy of a growing file

- **Found by** an independent test of the connectors.
- **Symptom.** The backup of a SQLite database had half of a transaction, with exit status 0.
- **Cause.** The third attempt took any larger file for a log whose earlier bytes were unchanged.
- **Fix.** If the file changed during that attempt, the copied range is read again, and both passes must have the same SHA-256 digest. Bytes that change and change back between their two reads are not detected.
- **Test.** `regression/connectors/sync_accepts_torn_growing_file.py`.
- **Cost** (reasoned, not timed). A growing log is read a fourth time. The progress counts those bytes, as it does those of failed attempts.

# Many open files stalled all locks

- **Found by** an independent stress test.
- **Symptom.** With 40,000 open files, 640 uncontended locks did not finish in 60 s, and other calls failed with `EIO`.
- **Cause.** Each lock refreshed every open file without a lease, 256 at a time. Together they exceeded the session's limit on unanswered requests.
- **Fix.** A mount runs one refresh at a time, which serves every lock that was granted before it began.
- **Test.** `regression/stress/many_open_files_stall_locks.py`.
- **Cost** (reasoned). A lock can wait for two refreshes instead of one.

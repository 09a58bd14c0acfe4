# An expired lease splits a large append

- **Found by** an independent test of the core.
- **Symptom.** A mount is paused for over 3 s during an append of over 256 pages or segments. Another mount's append lands inside the record, and every call succeeds. No byte is lost.
- **Cause.** Linux sends such a call in parts, and a pin keeps the lease between them. After its expiry, the next part takes a new lease. The first part may be committed by then.
- **Failed attempt** (not committed). Later parts were buffered under the first part's pin, and fenced against other appends. Each torn record then had an `EIO`.
  But the fence also refused parts that would have landed together. With records of 300 KB and three partitions of the mount, 5 of 8 files were torn and lost writes,
  in both of two runs. Without it, 1 and 0 were torn, and no call failed.
- **Rejected, by reasoning.** A short write leaves the same fragment, and libraries append the rest at once.
- **Not tried.** Keeping all parts in the daemon until the last. Linux reports no call that ends early, so each `fsync`, `close`, read and `stat` would have to look for such parts.
- **Test.** `mount/paused_mount_splits_large_append`, expected to fail.

It was later fixed by a [join](split-appends.md).

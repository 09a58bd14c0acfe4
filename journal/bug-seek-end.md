# `lseek` to an outdated end

An independent test of locks found that `lseek(SEEK_END)` under a lock returned an old size, so saved records were overwritten.

- **Cause.** The kernel discards a reply that overlaps another reply or a notification, and `fuse_file_llseek` then uses the stored size.
  Lookups, locks and size notifications refreshed only files that were open for reading.
- **Fix.** They cover write-only files too. A notification only raises the size, so the supervisor reloads one that is too large before the reply.
- **Open.** That reload needs `CAP_DAC_READ_SEARCH` or a caller that is visible in `/proc`, and stops after 16 attempts.
- **Test.** `TestOutdatedKernelSizeDestroysNothing`, subtests `seek_end`; the script `seek_end_under_lock_overwrites_records`.
- **Cost (reasoned).** A round trip for a lock or lookup while the file is open write-only and has no read lease.

# `lseek` to an outdated end

An independent test of locks found that `lseek(SEEK_END)` under a lock returned an old size, so saved records were overwritten.

- **Cause.** The kernel discards a reply that overlaps another reply or a notification, and `fuse_file_llseek` then uses the stored size.
  Lookups, locks and size notifications refreshed only files that were open for reading.
- **Fix.** They cover write-only files too. A notification only raises the size, so the supervisor reloads one that is too large before the reply.
  A second independent test found that a lock skipped this, so `RWF_APPEND` left a hole after a log rotation. Every refresh now does it.
- **Open.** That reload stops after 16 attempts.
- **Test.** `TestOutdatedKernelSizeDestroysNothing`, subtests `seek_end`; the scripts `seek_end_under_lock_overwrites_records` and `locked_rwf_append_leaves_hole`.
- **Cost (reasoned).** A round trip for a lock or lookup while the file is open write-only and has no read lease.

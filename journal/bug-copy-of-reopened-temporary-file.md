# PHP copied an incomplete `tempnam` file between bind mounts

**Since.** The [rule of the first save](first-save-rule.md) replaced this mechanism in version 4, and the tests that asserted it were
deleted.

- **Found by** an independent test of the fixes of lost writes.
- **Symptom.** The daemon died during the `close` of `file_put_contents`, whose error PHP ignores. `rename` then replaced a saved file by an empty one, and returned success.
- **Cause.** The [creator](bug-copy-after-unrecorded-rename.md) was recorded only for the descriptor that `tempnam` closes at once.
- **Fix.** Until the creating descriptor has changed the file, the record passes to the next writable descriptor that its process opens within a minute.
- **Incomplete.** Another test wrote the file twice, and its first draft replaced the saved file. For a process that `/proc` shows, the record now outlasts changes, for the latest 4,096 files.
- **Open.** A hidden caller's second write is still unprotected. All hidden callers are equal, so the same rule would keep them all from reading any recently created file after a loss (reasoned).
- **Limit (reasoned).** Between the two opens the record is in the daemon's memory. After that minute, a restart or the kernel's eviction of the inode, the file counts as one that was created without `O_EXCL`.
- **Tests.** `programs/php_tempnam_through_bind_mount_replaces_file` and `php_rewritten_tempnam_replaces_file`. `hidden_php_rewritten_tempnam_replaces_file` is expected to fail.
- **Cost (reasoned).** The mount keeps its state of an empty file that was created with `O_EXCL` for up to a minute instead of a second.

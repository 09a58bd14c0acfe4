# No hidden caller could read a rotated log after a lost append

- **Found by** an independent test of the clients.
- **Symptom.** One process created an empty log with `O_EXCL`. Another appended to it, and lost a record in a daemon restart. Every hidden `cat` then got `EIO`. Version 2 had no such error.
- **Cause.** [The rule for `tempnam`](bug-copy-of-reopened-temporary-file.md) took the appender for the creator, because all hidden callers have process ID 0.
- **Rejected by reasoning.** Undoing that rule for hidden callers, or for all their appends, lets an incomplete `tempnam` file replace a saved one, which is worse.
- **Fix.** A hidden caller's open with `O_APPEND` counts as the creator's only if the file's mode grants nothing to its group and others, as that of `mkstemp`.
- **Limits** (reasoned). A log of mode 0600 still has the error. A hidden caller that widens the mode of a `tempnam` file before it appends is unprotected between bind mounts, as in version 2.
- **Tests.** `mount/hidden_rotated_log_is_unreadable`, and `programs/php_tempnam_through_bind_mount_replaces_file --hidden --append`.
- **Cost** (reasoned). None in time.

# No hidden caller could read a rotated log after a lost append

**Since.** The [rule of the first save](first-save-rule.md) replaced this mechanism in version 4, and the tests that asserted it were
deleted.

- **Found by** an independent test of the clients.
- **Symptom.** One process created an empty log with `O_EXCL`. Another appended to it, and lost a record in a daemon restart. Every hidden `cat` then got `EIO`. Version 2 had no such error.
- **Cause.** [The rule for `tempnam`](bug-copy-of-reopened-temporary-file.md) took the appender for the creator, because all hidden callers have process ID 0.
- **Rejected by reasoning.** Undoing that rule for hidden callers, or for all their appends, lets an incomplete `tempnam` file replace a saved one, which is worse.
- **Failed attempt** (in 4bb55de, undone). A hidden caller's open with `O_APPEND` counted as the creator's only if the file had the private mode of `mkstemp`.
  An independent test called `chmod` on a `tempnam` file before it appended, and an empty file replaced the saved one in 3 of 3 runs.
- **Tests.** `mount/hidden_rotated_log_is_unreadable` is expected to fail. `programs/hidden_php_appended_tempnam_replaces_file` guards against the attempt.

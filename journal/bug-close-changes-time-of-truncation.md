# `close` changed the ctime of a truncation

- **Found by** reading the [exact cases](mount-exact-cases.md) against the changelog.
- **Symptom.** After `ftruncate` and `fstat`, `close` raised the ctime that had been shown.
- **Cause.** `stat` committed only buffered data, and each commit sets ctime.
- **Fix.** `stat` commits every buffered change that is not part of an `open`.
- **Test.** `programs/close_changes_time_of_truncation`.
- **Cost.** One round trip for a `stat` that follows `ftruncate`, `futimens` or `fchmod` without a write. `close` then needs none, unless a write follows.
- **Open.** `open(O_TRUNC)`, `fstat` and `close` still raise it. A commit at that `fstat` would publish an empty file in most rewrites, and
  [adds a round trip](bug-touch-lowers-modify-time.md) to them. Keeping the shown ctime would date the truncation up to 1 s before other mounts see it, which [made backups skip saves](bug-change-times.md).

# A dead daemon's change applied after its call had failed

- Found by: a review of [operations that outlive their call](bug-failed-rename-replaces-later-save.md).
- Symptom: the daemon was killed during a `rename`, which failed at once. Another mount saved the target, and the rename then replaced it. A failed `write` appeared after a later read.
- Cause: the supervisor answered the dead daemon's requests before the next daemon had fenced its session.
- Fix: it answers changes when the next daemon has stored its session, or after 13.15 s, when the append deadline and all leases have passed. Their IDs are in the handle table,
  because a CSI standby can replace the supervisor meanwhile.
  A daemon that exited on `SIGTERM` had the same flaw: it abandoned its writes. It now waits for the outcome of one that it has sent.
- Wrong guess: a prototype failed `WRITE` at once, because it can hold a page locked. The watchdog already drops the pages around a locked one. Only write-backs still fail at once,
  and their write lease orders them.
- Tests: `late/dead_daemons_rename_replaces_other_mounts_save`, `late/dead_daemons_write_applies_after_error`, `late/terminated_daemons_write_applies_after_error`,
  `late/replaced_supervisor_answers_failed_rename`.
- Cost, measured on the prototype: the error takes 0.4 s instead of 0.1 s, and 13.3 s if the mount is cut off.

# A hidden creator's loss keeps other hidden callers from reading

**Since.** The [rule of the first save](first-save-rule.md) replaced this mechanism in version 4, and the tests that asserted it were
deleted.

- **Found by** an independent test of the fixes of lost writes.
- **Symptom.** A caller outside the daemon's PID namespace creates a file with `O_EXCL` and loses a write. Although nothing was renamed, every such caller's `open` of it for reading
  fails with `EIO` on that mount, for a minute from the first attempt.
- **Cause.** The [refusal of a creator's copy](bug-copy-after-unrecorded-rename.md) introduced it. All those callers have the process ID 0.
- **Failed attempt.** Recording no creator with the ID 0 passed the script. A hidden `shutil.move` between bind mounts then replaced a saved file by an empty one, because its `open` is the same request as a reader's.
- **Not undone.** That loss is worse than a minute of errors on a file that is incomplete.
- **Tests.** `mount/hidden_exclusive_creator_blocks_all_readers`, expected to fail. `programs/hidden_move_through_bind_mount_replaces_file` fails with the attempt.

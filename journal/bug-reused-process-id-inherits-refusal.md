# A process inherited the refused renames of an earlier one with its ID

**Since.** The [rule of the first save](first-save-rule.md) replaced this mechanism in version 4, and the tests that asserted it were
deleted.

- Found by: an independent review of the fixes to lost writes. It was not reproduced on a mount.
- Symptom (inferred): after a refused rename of a directory, a later process with the same ID got `EIO` for a minute when it opened an incomplete file below it.
- Cause: those records have no expiry until the first open, because the copy of a tree can take any time, and they named only the process ID.
- Fix: a record also has the start time of its process, and each refusal removes the records of exited processes.
  If `/proc` does not show a process, its ID alone still matches.
- Tests: `TestProcessWithAReusedIDInheritsNoRefusal`, `TestRefusalsOfAnExitedProcessAreRemoved`.
- Cost (reasoned): one more read of `/proc` for a refusal or the open of a refused file, and one `kill` with signal 0 for each record of another process at a refusal.

# `kivo sync current/ backup` stopped once `current` was switched

- **Found by** an independent test of the connectors.
- **Symptom.** Exit status 1 with 0 of 100 files, although no directory had moved. Version 2 copied all.
- **Cause.** The check for a [replaced source](bug-replaced-source-directory.md) followed the operand's symbolic links again for each directory.
- **Fix.** The check also accepts the operand's canonical path, as resolved at the start. If only that path holds, `--delete` removes no extras and fails their directory.
- **Rejected by reasoning.** The canonical path alone: a deployment that switches the link and then removes the old release would empty the backup.
- **Tests.** `TestSyncCopiesButDeletesNothingAfterASymlinkSwitch`, `regression/connectors/sync_fails_after_symlink_switch.py`.
- **Cost** (reasoned, not timed). One more path resolution per operand, and per directory after a switch. The copy then lacked files that were removed from the old release, [until a later fix](bug-sync-omits-files-after-symlink-switch.md).

# `kivo sync` omitted or deleted files after a symbolic link was switched

- **Found by** an independent test of the connectors; the deletion by a search for the same mistake.
- **Symptom.** A deployment switched `current` and began to remove the old release. `kivo sync current/ backup` exited with 0, without files that `current/` had at all times.
  `kivo sync --delete kivo:/current/site backup` also deleted them from the backup.
- **Cause.** [After a switch](bug-sync-after-symlink-switch.md), the run trusted the listings of the old release. An operand in the volume that ends in a directory's name was checked
  only against its open parent, so the switch of an earlier component went unnoticed.
- **Fix.** Every operand is checked by its whole path. After a switch, each listing must include the names that the same path has now. Otherwise the directory is copied as listed, and fails.
- **Tests.** `TestSyncFailsIfTheFormerTargetOfASymlinkLosesFiles`, `connectors/sync_omits_files_after_symlink_switch`.
- **Cost** (reasoned, not timed). After a switch, a second listing and three path resolutions per directory. A run must be repeated if the new release adds names, or if an ancestor of its source is renamed.

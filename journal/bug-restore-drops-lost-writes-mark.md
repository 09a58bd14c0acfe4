# A restore dropped the mark of lost writes

- **Found by** a review of what backups keep, and then shown on `272df086`.
- **Symptom.** A file had lost an append, and so could not be renamed. Its restored copy replaced a saved file.
- **Cause.** Snapshots did not report the mark, and backups had no field for it.
- **Fix.** Both have it, and a restore into a volume marks the copy, also one that it reuses. A marked file gains no name, so the mark follows the copy's rename, and for a file with several
  names the whole pass. A repeated restore copies such a file again, since it could not add a missing name. Other copies carry no mark: they are the way to keep what was saved.
- **Left.** The copy has no mark between its rename and that commit. Closing that gap needs a rename or link that also marks, across shards. A node of version 4 reports no mark, so a backup
  during the upgrade can lack it until the file changes or a run has `--full`.
- **Test.** `regression/operator/restored_file_with_lost_writes_is_published.py` and `TestRestoreKeepsMarksOfLostWrites`.
- **Cost** (reasoned, not timed). One commit for each marked file.

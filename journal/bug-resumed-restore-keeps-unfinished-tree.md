# A repeated `restore --keep-existing` took its own unfinished work for the user's

- **Found by** an independent test of backups.
- **Symptom.** After an interruption and a second run, directories had a wrong mode, group and time, and no extended attributes. Hard links were separate files.
- **Cause.** A directory gets its attributes last, and the second run changes nothing that exists. A kept name joined no group of links.
- **Fix.** An empty marker directory precedes the root of each missing tree, and is removed once all its directories have their attributes. Missing parents of the operand get their attributes under a temporary name.
  At the first missing hard link, the run searches the existing tree once for unchanged copies under other names.
- **Rejected.** An extended attribute cannot be set atomically with `mkdir`. A special mode can be the user's own. A temporary name for the whole tree hides a long restore until its end.
  A regular file as the marker would change the placement of its sibling directories.
- **Failed attempt.** A `sync.Once` around the search stopped simulated time in tests, since its mutex does not block durably.
- **Tests.** `connectors/resumed_restore_keeps_unfinished_attributes`, `TestRepeatedRestoreOfMissingFilesEqualsAnUninterruptedOne`, `TestRestoreOfMissingNamesLinksOnlyUnchangedFiles`.
- **Cost.** With `--keep-existing`, two commits per missing tree, and a second walk of the existing tree if a hard link is missing. One rename per missing parent.
  A `chmod` of a directory in an unfinished tree, between the two runs, is undone.

An independent test of the fix found the same mistake for FIFOs and symbolic links, which got their final name before their attributes. Under `--keep-existing` they are now
published by a rename too, which costs one commit each. `regression/connectors/resumed_restore_keeps_unfinished_special_files.py` shows it.

# A backup was emptied when its source directory was replaced

- **Found by** an independent test of the connectors.
- **Symptom.** During `kivo sync --delete`, a mount exchanged a source directory and removed the old one. The backup's copy was emptied, with exit status 0.
- **Cause.** The run listed the old inode, which was empty by then.
- **Fix.** After each listing, the run checks that the operand's path still leads to that directory. Otherwise the path fails.
- **Test.** `regression/connectors/sync_empties_copy_of_replaced_directory.py`.
- **Cost** (reasoned, not timed). One lookup per ancestor and directory, usually cached. A run whose source is replaced must be repeated.

# One large extended attribute stopped a whole backup

- **Found by** an independent test of the connectors.
- **Symptom.** Every `kivo sync` to ext4 stopped with "the destination is full".
- **Cause.** The `ENOSPC` of `setxattr`, which is a limit of one inode, counted as a full destination.
- **Fix.** That error fails only its path.
- **Test.** `regression/connectors/large_xattr_stops_whole_backup.py`.
- **Cost** (reasoned, not timed). None.

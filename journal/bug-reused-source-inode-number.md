# A reused inode number linked two different files

- **Found by** an independent test of the connectors.
- **Symptom.** `kivo import` from ext4 gave a new file the content of a deleted one.
- **Cause.** Link groups matched on device and inode number, which local file systems reuse.
- **Fix.** Outside the volume, a further name is linked only if it has the ctime of the inode that was copied. Otherwise it is unstable.
- **Test.** `regression/connectors/reused_inode_number_links_other_file.py`.
- **Cost** (reasoned, not timed). A local file that changes between the visits of two of its names needs another run.

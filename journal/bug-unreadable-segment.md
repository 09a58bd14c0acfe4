# The scrub skipped a segment that the file system called corrupt

- **Found by** an independent test of file data.
- **Symptom.** With a damaged extent tree, half of a node's chunks were unreadable and the status was healthy. With a damaged inode, the node did not start.
- **Cause.** `EUCLEAN` and `EBADMSG` did not count as damage, and any failure of `stat` was fatal.
- **Fix.** Both count. A segment that cannot be examined counts as empty, and one that cannot be removed is left behind.
- **Test.** `scrub_ignores_unreadable_segment`. The damaged inode has no test.
- **Cost.** None.

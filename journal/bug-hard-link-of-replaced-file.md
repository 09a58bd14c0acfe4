# A hard link got the content of the file that replaced its sibling

- **Found by** an independent test of the connectors.
- **Symptom.** `a` was replaced while `kivo sync` read it, and the copy of its link `b` got the new content of `a`.
- **Cause.** The retry took the inode that had the name by then, but kept the link group of the old one.
- **Fix.** A name in a link group is retried only with the same inode. Otherwise its paths fail.
- **Test.** `regression/connectors/hard_link_gets_content_of_other_file.py`.
- **Cost** (reasoned, not timed). Such a run must be repeated.

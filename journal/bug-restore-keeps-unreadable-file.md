# A restore did not replace a file with missing chunks

- **Found by** an independent test of backups, which followed the runbook.
- **Symptom.** Each run failed the path with the error of reading the damaged file.
- **Cause.** The comparison returned the destination's read error as the outcome of the path.
- **Fix.** An unreadable destination differs from its source, in every command that compares. The copy is complete before it replaces the file, so an unreadable source destroys nothing.
- **Tests.** `connectors/restore_does_not_replace_unreadable_file`.
- **Cost.** A transient read error causes an unnecessary copy.

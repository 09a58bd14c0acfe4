# An incremental backup missed a name without a file

- **Found by** a review of backups of a damaged volume.
- **Symptom.** A faulty client left an entry that no link count included, and the file was deleted. The next backup exited with 0, but its restore failed that name.
- **Cause.** An incremental run reads the changed directories and the parents of changed inodes. The entry was in neither.
- **Fix.** The invariant: a run is incremental only while each inode row has as many entries as its link count says. `linkBalance` sums a hash of the inode's number, once for each
  entry and minus once for each link. A full walk computes the sum of its tree, and an incremental run that of its changes. If the latter is not 0, the run goes on to compare all rows,
  which finds the entry. The catalog records whether a backup is balanced, because an excess entry is harmless until a later deletion.
  A changed file with rows of its own is no longer embedded again by an incremental run. That left its old rows without an entry, which would unbalance a healthy volume.
- **Rejected** (reasoned). A full walk after each deletion of a file with several names misses an excess entry of a file with one link, and slows healthy volumes. An index from inodes to entries doubles the rows.
- **Test.** `TestIncrementalBackupNamesUnchangedEntryOfDeletedFile`, since the damage needs a modified client. `TestBackupsAfterRandomChangesEqualTheirSnapshots` checks that a healthy volume stays incremental.
- **Cost** (reasoned, not timed). One lookup for each changed inode with rows of its own, in a page that the run reads anyway. The first backup after the upgrade compares all files, and sends only the difference.

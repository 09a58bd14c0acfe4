# link failed beside an unlink of another name

- Found by: an independent test of the connectors.
- Symptom: `ENOENT` from 82 to 89 of 1,200 links of a file whose first name never changed.
- Cause: a reply stored the decremented link count while the UNLINK was in progress. `fuse_entry_unlinked` decremented it again, and `vfs_link` refuses a count of 0.
- Fix: from the removal of one of several names until 1 s after it, or the next LINK or SETATTR, the kernel discards the replies that a `stat` may
  return. Other replies have a count that is one too high, and no timeout.
- Same area, found by reading: `fstat` could show a count of 0 while the kernel still cached the name. A GETATTR with a lower count now revokes the inode's names first.
- Tests: `connectors/link_fails_beside_unlink_of_other_name`, `TestLinkBesideUnlink`, `TestLinkCountOfZeroFollowsTheRemovalOfTheName`.
  Two attempts to show the second bug on a real mount did not reproduce it.
- Cost (reasoned): the attributes of a hard-linked file are not cached for that second. Such a GETATTR can wait up to 1.1 s for a locked directory.

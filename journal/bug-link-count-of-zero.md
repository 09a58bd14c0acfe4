# `link` reported an existing source as absent

- Found by: the history checker, in an independent test of changes of names. Version 4 has it too.
- Symptom: after the removal of a link that another mount had added to a busy log, 38 of 507 calls of `link` on its permanent name failed with `ENOENT`.
- Cause (inferred): the kernel had discarded the replies with the count of 2. `fuse_entry_unlinked` lowered its count of 1 to 0, which `vfs_link` refuses without a request.
- Invariant: no `link` passes the lookup of its new name while a removal may have left a false count of 0.
- Fix: the daemon tracks the lowest count that the kernel may have. If a removal can take that to 0, the supervisor reloads the attributes until the kernel has stored another count. A `link` waits for that.
- Test: `mount/link_of_appended_file_reports_absent_source`.
- Cost (counted in the code): such a removal adds one wait for the inode's lock and at least one `GETATTR`, in the background. Links that this mount has made, or that it saw at its first lookup, add none.
- Left open, by reading: the wait ends after 1 s and the reload after 16 discarded replies. Without file handles, the reload needs a known path of the file.

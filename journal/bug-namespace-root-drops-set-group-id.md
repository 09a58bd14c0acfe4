# Root of a user namespace lost a set-group-ID bit that ext4 keeps

- **Found by** an independent test of the clients, in 9 of 400 programs of `kivo verify compare` on ID-mapped mounts.
- **Symptom.** A write, truncation or `chown` cleared the bit of a file that its group cannot execute.
- **Cause.** The daemon counted `CAP_FSETID` only in its own user namespace. For this bit, `in_group_or_capable` also counts it in any namespace that maps the file's owner and group.
- **Fix.** The file's group is then added to the groups that retain the bit.
- **Test.** `mount/namespace_root_drops_set_group_id`, which compares with a local disk, also for an unmapped owner.
- **Cost** (reasoned). One more read of `/proc` for a change of such a file, and for such a caller the file's current permissions.
- **A bug of that fix.** Another test measured 85 appends in 3 s to such a file, against 15,196 before, because fetching the permissions waits for the last append.
  A member of the file's group now skips that. A namespace's root outside the group still pays it, and keeps the bit.
- **Limit** (by reading). A bit that another mount has set, and this one has not seen yet, is still cleared.

# Buffered creates

Independent tests of data, locks, leases and histories found that a create without `O_EXCL` could overwrite a later save, succeed in a removed
directory, land after later changes of its name, mark another mount's file as incomplete, or give a lock two holders.

- **Cause.** `open` returned before the create committed, under a lease on the name that `link`, `rename` and `rmdir` neither recalled nor fenced.
  A create that lost its name was rebound to the winner with its buffered writes, while the kernel and the supervisor kept the unused inode number.
- **Fix.** Every create commits before `open` returns, so nothing is buffered for a file that the cluster lacks. A mount whose create loses
  the name answers by an ordinary lookup and open. For anything but a regular file that the caller may open it returns `ESTALE`, and the kernel walks the path again.
- **Failed attempts.** Committing only under a shared lease passed 6 of 14 scripts. A prototype of an exclusive lease passed 11, and still lacked
  a replicated fence on names and a recall by `rmdir`.
- **Tests.** The scripts in `regression/creates`, and `relocated_create_undoes_later_save`, `buffered_create_overwrites_linked_file`,
  `buffered_create_lands_after_later_changes`, `lost_create_blocks_rename_of_winner`, `bound_descriptor_after_daemon_restart`,
  `bound_create_is_renamed_after_lost_writes`, `link_races_locking_create`, `false_lock_grant_loses_update`, `rmdir_passes_open_new_file`,
  `create_in_removed_directory_succeeds`; `TestCreateThatLosesItsName`. `kivo verify` no longer allows for an invisible or lost create.
- **Cost (measured once on a prototype; 16 KiB saves from east / europe).** Two round trips instead of one: in an owned directory the median rose
  from 35 / 75 to 72 / 152 ms. The kernel locks a directory during a create, so eight processes in one directory fell from 218 / 104 to 29 / 14 saves a second.

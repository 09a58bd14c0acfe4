# `kivo rm -r` failed with ENOTEMPTY for a directory that was moved out

- **Found by** an independent test of the bulk commands.
- **Symptom.** The command spared the moved directory, but reported its subdirectories as not empty, exited with 1 and left the tree.
- **Cause.** A transaction returned the errno of whichever shard answered last. The directory's shard said `ENOTEMPTY`, and that of the path check `ENOENT`.
- **Fix.** `ENOENT` takes precedence.
- **Test.** `connectors/rm_fails_after_directory_moved_out`.
- **Cost** (reasoned). None.

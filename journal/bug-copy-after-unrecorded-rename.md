# A copy published an incomplete file after a rename that left no record

**Since.** The [rule of the first save](first-save-rule.md) replaced this mechanism in version 4, and the tests that asserted it were
deleted.

- **Found by** an independent test of clients, and the last row by `kivo verify` under all faults (48 `availability` violations in 5 minutes; the cause is inferred from the code).
- **Symptom.** PHP and `shutil.move` replaced a saved file by an empty one, and reported success. Their copy was refused only after the cluster had failed the `rename` with `EIO`.

| The `rename` | Fix | Test |
|---|---|---|
| Lost the writes itself, and failed with `ENOSPC` | That error, and any for a file with an unsynced loss, is recorded | `move_copies_file_after_failed_commit` |
| Failed early, because of a lost lock | It is recorded too | `php_upload_beside_lost_lock_replaces_file` |
| Died with the daemon, or got `EXDEV` from Linux | The supervisor's table has the process that created a file with `O_EXCL`. Until an `fsync` reports the loss, its first `open` for reading starts a refusal | the first script with `--kill`; `php_upload_through_bind_mount_replaces_file` |
| Failed while its source's inode was unknown, so that every incomplete file was refused | The record has the source's name, and `open` looks that up | `TestRefusalOfAnUnknownSourceYieldsOnlyItsName` |

- **Rejected by reasoning.** A record at the failed `close` dies with the daemon that was serving it. Refusing every writer would keep a server from reading any file that it had failed to save.
- **Open.** Without `O_EXCL`, the third row still publishes the file (`move_through_bind_mount_copies_incomplete_file`, `move_copies_file_after_killed_rename`). All callers outside the daemon's PID namespace have the ID 0,
  so a refusal applies to each of them (`hidden_refused_rename_blocks_all_readers`). The `open` of a reader and that of a copy are then the same request, and allowing both would publish the file.
- **Cost (reasoned).** Two reads of `/proc` for each create with `O_EXCL`, and 16 bytes per slot. Such a creator cannot open its incomplete file for reading for a minute.

# Lost writes that no call reported

Independent tests of programs, the mount and the connectors found calls that succeeded after buffered writes were lost.

| Symptom | Cause | Fix | Script |
|---|---|---|---|
| PostgreSQL lost committed rows, because its checkpointer opens a file only to sync it | A new descriptor took the last loss as known | A loss stays with the mount, and in the supervisor's table, until an `fsync` has reported it | `postgresql_loses_committed_rows` |
| PHP replaced a saved file by an incomplete upload | It copies a file after any error of `rename` | A process whose `rename` or `link` failed with `EIO` cannot open that file for reading, for a minute, if it is incomplete | `php_upload_replaces_file_after_lost_writes` |
| `close` succeeded after lost stores | Only the kernel's one-time error flag reported a refused write-back | It is a loss like any other | `close_succeeds_after_lost_stores` |
| A file was renamed after its write-back died with the daemon | Its slot became dirty only after a request | The slot is dirty first, and the next daemon also reads unanswered write-backs | `lost_write_back_allows_rename` |
| `Client.Close` returned nil | It visited only files that were still dirty | It fails for every loss that no call has returned | `api_close_hides_lost_write` |
| A directory with an incomplete file was exchanged with a good one | Only the renamed inode was checked | The first move of a directory above an unsynced loss fails | `directory_calls_hide_lost_writes` |

- **Further tests.** `TestUnsyncedLoss...` in `client` and `internal/mount`. `kivo verify` now allows the first `fsync` of a file to fail after a fault has failed a write of it on that mount.
- **Rejected by reasoning.** Failing every read of an incomplete file would stop the recovery of a database, and the backup of a log.
- **Open.** A shell's redirection still exits with 0, because the shell discards the result of `close`; only a commit in every `write` would reach it.
  Another process can copy an incomplete file, and another mount can move its directory.
- **Cost (reasoned).** After a loss, the first `fsync` of a new descriptor takes a commit, and a move of a directory reads the ancestors of each such file.

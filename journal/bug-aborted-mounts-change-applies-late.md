# An aborted mount's rename replaced a later save

Partly fixed; the rest is [open](../docs/known-issues.md#lost-data).

- Found by: a review of [operations that outlive their call](bug-failed-rename-replaces-later-save.md).
- Symptom: the supervisor and the daemon were killed while a `rename` was in the network, and the kernel failed the call. Another mount saved the target, and the rename then replaced it.
- Cause: no process is left that could delay the error until the append deadline. A killed program of the Go API, and `ErrAbandoned`, are the same case.
- Fix: from version 5, a transaction or an unbuffered Write carries the highest index that its client has seen. A change that starts after the client's death has a higher one.
  Apply blocks the operation if it would unlink, replace, truncate or set the attributes of a file that another session has changed since. A live client then resends it with a later index, and a dead one cannot.
  A blocked transaction is a waiter, so most changes cannot outdate it again. The third attempt has no index, so that none starves.
- Failed attempt: unbuffered writes of data had the condition too, and became waiters. 90 writers of one file then applied one per commit, and took over 40 s (`TestLongQueueOfWritersSharesItsCommits`).
- Tests: `late/aborted_mounts_rename_replaces_later_save`, also with `--unlink`, `--truncate` and `--publish`, and `TestObservedIndexBlocksOnlyWhatDestroysALaterChange`.
- Cost: about 4 bytes per operation, and one or two more commits if the file has just been changed by another mount. One run of 8 s each, with two threads in each region,
  at a load average over 100:

  | Calls completed; median; maximum | Before | After |
  |---|---|---|
  | `rename` onto a name of the thread | 188; 0.10 s; 0.40 s | 187; 0.10 s; 0.26 s |
  | `rename` onto one name | 151; 0.15 s; 0.34 s | 135; 0.16 s; 0.77 s |
  | Rewrite of one file | 43; 1.42 s; 1.87 s | 42; 1.42 s; 1.80 s |

  In virtual time, with 400 ms more between regions, 45 simultaneous renames onto one name take 1.8 s instead of 0.9 s. Contended truncations take as long as before.

## What stays open

For up to 13.2 s, the operation can still follow a later call that has committed nothing to that file. So it replaces a file that has been opened and not yet saved
(`late/aborted_mounts_rename_replaces_open_file`, an expected failure).

It can also destroy a finished save, even of a file that is not contended. An independent test of quotas found that (`late/aborted_mounts_write_destroys_later_save`, an expected failure):

- Apply ignores the index of every unbuffered change of data. Besides the writes to a contended file, those are `fallocate` and a plain write near a quota (`--quota`).
- In a transaction, apply compares the index only for a file that loses a link. So `RENAME_EXCHANGE` passes (`--exchange`), and, from the code, a `rename` moves a source that was saved later.
- Third attempts, creates, extended attributes and the batches of bulk commands have no index. No script shows those.

These designs were rejected by reasoning, and not built:

- **Hold later changes behind a session whose stream broke.** The end of the stream travels behind the operation, and is as late. Silence shows only after a heartbeat interval, and the later call can start at once.
- **Let the deadline be the read lease.** A later change waits for that lease only before its reply, and is in the log by then. Contended names have no lease.
- **A shorter deadline** shortens the window, but a save takes less time than a slow operation that must still succeed.
- **An index on every attempt** needs strict order among the renames onto one name. They would then apply one per commit, which is what their wait class avoids.
- **Two commits for every change** is the only complete design: an intent that blocks reads, and then the client's confirmation. An `open` leaves no trace in the log, so with one commit the servers
  cannot tell a dead client's operation from a slow one that overlaps the `open`. It would double the latency of every change of a name.

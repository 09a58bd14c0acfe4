# A touch lowered the mtime

- Found by: an independent test of changes of names and times. Version 4 has it too.
- Symptom: a `touch` beside another mount's append lowered the mtime that `stat` had shown, by 1 s after a partition of 2 s.
- Cause: the mount read its clock before it waited for the lease, and the shard took that reading for a time that the caller had named.
- Invariant: only a time that a caller names lowers an mtime.
- Fix: for `UTIME_NOW` the client sends one reading as mtime and ctime, as it does for a write. `decideTimes` applies its rule to changes without content too.
- Tests: `leases/touch_moves_modify_time_back`; `TestOnlyANamedTimeLowersTheModifyTime` of `shardstate`.
- Cost: none.
- Left open, by reading: a buffered `fchmod` that follows a write or a `futimens` in one commit replaces its ctime, so that mtime counts as named.

## Open: `close` raises the ctime of a delayed create

`programs/close_changes_time_of_delayed_create` is expected to fail. It is the price of [the shard's clock](bug-delayed-change-keeps-old-time.md).
Keeping the ctime of the `open` makes incremental backups skip the file for good, which is worse. Waiting for the create in `fstat` adds a round trip to most creates, because most programs call `fstat` next.

[That wait was built](bug-close-changes-time-of-create.patch), on 99b50fae, also for the truncation of an `open`. The script then passes 5 of 5. It was not merged, because it costs the single round trip of every such save,
for a ctime that changes only if nothing is written. These are medians of 15 calls of Python's `write_bytes` with 2,000 bytes, at round trips of 200 ms, in one run on a busy machine.

| Save | Without the patch | With it |
|---|---|---|
| New file | 214 ms | 418 ms |
| Overwrite | 260 ms | 421 ms |

No rule gives all three of these: `fstat` answers without a round trip; `close` keeps that ctime; the ctime is no earlier than another region's last listing without the file.
The mount answers `fstat` before it can know whether its links are down, so it shows the same ctime for every delay, and some delay exceeds any fixed lead.
A ctime in the future [selects wrong files](bug-delayed-change-keeps-old-time.md#open-a-backup-that-starts-during-the-commit). The second property is the one to give up: it affects only files that stay empty, and loses nothing.

# A delayed change kept its old time

- **Found by** an independent test of coherence between regions. Version 3 has it too.
- **Symptom.** A save that a partition had delayed got a ctime 4 s before a read of the old content, so incremental backups skipped it for good.
  A delayed append lowered the mtime of a shared log by 1 s.
- **Cause.** An entry kept the time of its first proposal, and apply ordered only the ctime of one inode. It gave a late append the entry's time as its mtime.
- **Invariant.** No applied change has an earlier time than one before it.
- **Fix.** From cluster version 5, each shard stores [a clock](../docs/design/namespace.md#times) that follows all entries, including other regions' renewals.
  It rises by at least 1 ns per entry, so two changes of an inode never share a ctime. A resend also gets a new time, which needs no new version.
- **Tests.** `leases/delayed_save_keeps_old_change_time`, `leases/append_moves_modify_time_back`; `TestWriteTimesFollowTheShardClock` of `shardstate`.
- **Cost.** One stored key of 8 bytes per entry, and one more decoding and encoding per resend. No round trip and no entry.

## Wrong clocks

A plain maximum was rejected by reasoning: one node whose clock is a year ahead for a moment would date every later change of its shards. So the clock goes back for an
entry that is over 1 min behind. The invariant therefore holds only among nodes whose wall clocks are within 1 min. The ctime of one inode never decreases in any case.

A client whose clock was far ahead left a ctime that later changes raised by only 1 ns. Apply now ignores a client's ctime that is over 1 min ahead. It keeps a nearer one,
because the client has shown it while the change was buffered. For the same reason a new file keeps the ctime of its `open` for 250 ms.

## Open: a backup that starts during the commit

`programs/backup_during_commit_skips_saved_write` is expected to fail. The ctime is fixed in the log, and another region serves the old content until it learns of the entry,
or until its lease ends. [A second commit](bug-change-times.md) broke `tar`.

The second attempt added a lease term and its margin, 3.3 s, to every time from the clock. Every lease that can serve the old content was renewed before the entry, so it ends before that ctime.

| Build, with round trips of 300 ms | Last old read after the ctime, two runs | With `--partition`, two runs | ctime minus the time, after `close` |
|---|---|---|---|
| As committed | 184 and 299 ms | 2,398 and 2,405 ms | -0.04 s |
| Plus 3.3 s | None | None | +3.26 s |

It was not committed: every ctime is then in the future, and `find -cnewer STAMP` selected a file that was saved 1 s before the stamp. That is a wrong answer for each change, with no race.
Waiting until that time has passed would add 3.3 s to each save. Recalling all readers before the proposal would add a round trip to each; that was not built.

The runs with a partition showed that the manual's overlap of 1 s was too short. It now says 4 s.

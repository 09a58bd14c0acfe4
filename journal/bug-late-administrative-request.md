# A delayed administrative request undid a later one

- Found by: an independent test of backups, and a review of [operations that outlive their call](bug-failed-rename-replaces-later-save.md).
- Symptom: a deleted schedule returned and deleted its snapshots, a deleted tenant returned under its old ID, and a raised quota fell again. One slow or cut-off node sufficed.
- Cause: a command tries several nodes. Its copy at the slow one had no session and no precondition, and applied whenever it arrived. By reading, `kivo owner` and `kivo node` had the same flaw.
- Fix: each attempt commits an empty entry, and sends that entry's index with its change. From version 5, the control log refuses an index below one that has applied, and a caller that still
  waits tries again. This needs no clock, and also covers a command that was killed. `SetOwner` changes a shard, so it logs its index between reading the record and replacing that version of it.
- Starvation: only a faster change can supersede a slower one. The creation of a snapshot waits in a queue, so only changes of its name supersede it. The polls of a drain supersede nothing.
- Limit: a listing supersedes nothing either, since a monitor would starve all changes. So a failed command can take effect after a later listing, but not after a later change.
- Tests: `late/late_request_revives_deleted_schedule`, `late/late_request_revives_deleted_tenant`, `late/late_request_restores_old_quota`, and `TestSupersededCommandIsRefused`.
- Cost: one more commit for each change, and two for an owner. Measured on the prototype: 0.15 to 0.54 s instead of 0.11 to 0.38 s.

## The first fix starved distant administrators

Two independent tests found that all changes but those of snapshots shared one order, so any change at the hub superseded an attempt from europe. A revocation failed after 30 s
beside six quota changes per second. Changes of tenants and schedules are now ordered by a hash of their name, like snapshots, and revocations not at all.
A steady stream of changes of the same object, or of one of the same hash among 61, can still fail a distant one.
`regression/late/quota_changes_starve_distant_revocation.py` and `hub_changes_starve_remote_administrator.py` show it.

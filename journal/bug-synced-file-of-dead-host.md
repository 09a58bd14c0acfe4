# A dead host's synced file cannot be renamed (open)

- **Found by** an independent test of the fixes of writes.
- **Symptom.** A mount is cut off for good within 2 s of a write and its `fsync`, or while it has the file mapped. `rename` and `link` of that file fail with `EIO`
  on every mount until it is truncated to 0, also after another mount has written to it. Reading and copying work. 4f320e9 renamed it.
  That test also saw the refusal once after a clean stop of a mount that still had the file mapped, and for about 5 s after a kill of the daemon.
- **Cause.** The writer's [registration](../docs/write-leases.md#registered-writers) outlives `fsync`, so the cluster cannot tell whether more writes were accepted after it.
- **Failed attempt.** Deregistering in `fsync` made the script pass, but a variant with a mapping and `msync` still failed: a store needs no request, so a mapped file must stay registered.
  It also failed `TestSaveIsTwoCommitsAndCleanSyncIsFree`, and `TestFileOfACutOffWriterReplacesNothingButCanBeRotated`, which expects this refusal.
  The median `pwrite` and `fsync` from europe rose from 76–91 ms to 153–160 ms (three alternating runs of 30 on a busy dev cluster).
- **Not undone.** Without the refusal, [a torn upload takes an absent name](bug-torn-upload-takes-absent-name.md) and no call reports it, which is worse.
- **Tests.** `mount/synced_file_of_dead_host_cannot_be_renamed`, expected to fail. `mount/closed_empty_file_cannot_be_renamed` checks that the `close` of a new, empty file leaves no registration.

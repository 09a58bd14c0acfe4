# A restore failed in a tenant that was more than half full

- **Found by** replaying reports about other systems.
- **Symptom.** A damaged file of 10 MiB under a quota of 16 MiB gave `EDQUOT` in every run.
- **Cause.** The temporary copy and the old file both counted, and so did replaced files for 12 s.
- **Fix.** After `EDQUOT`, a restore asks the quota only for the file's growth, and the rest is admitted like a buffered write (`Handle.ExtendReplacement`).
  That method first trusted a size from its caller. It now reads the replaced inode, which must be a linked file of the same tenant.
  Every command retries `EDQUOT` once the files that it has removed no longer count.
- **Rejected.** Overwriting in place, or deleting first, destroys the live file if the source then proves unreadable.
- **Tests.** `connectors/restore_fails_in_half_full_tenant`, `TestRestoreNeedsQuotaOnlyForItsResult`.
- **Cost.** The usage exceeds the limit by the replaced files until they are collected, and other writers get `EDQUOT` meanwhile. A real `EDQUOT` is reported up to 20 s later.
- **Not fixed.** A tenant's own certificate gets this only for files up to 2 GiB, since shards make larger overdrafts wait. A tenant at its limit on files has no inode for the temporary copy.

# A dead host's synced file could not be renamed

- **Found by** an independent test of the fixes of writes.
- **Symptom.** A mount was cut off for good within 2 s of a write and its `fsync`, or while it had the file mapped. `rename` and `link` of that file failed with `EIO`
  on every mount until it was truncated to 0, also after another mount had written to it. Reading and copying worked. 4f320e9 renamed it.
  That test also saw the refusal once after a clean stop of a mount that still had the file mapped, and for about 5 s after a kill of the daemon.
- **Cause.** The writer's [registration](bug-unregistered-writers.md) outlived `fsync`, so the cluster could not tell whether more writes were accepted after it.
- **Fix.** `fsync`, an unlock and an `O_SYNC` write end the registration behind their commits, as `close` does. It stays while another call is buffering a change, which a loop of `fsync` would otherwise starve.
  A first attempt was dropped because it doubled the time of a database commit and did nothing for mappings. Neither is a reason to keep a false error.
- **Open.** A store to a mapping needs no request, so the cluster sees the same messages whether or not one followed the last `msync`. A mapped file must stay registered:
  without the refusal, [a torn upload takes an absent name](bug-torn-upload-takes-absent-name.md). An append-only registration also outlives `fsync`, so such a file can take an absent name but replaces none.
- **Tests.** `mount/synced_file_of_dead_host_cannot_be_renamed`, `TestSyncedFileOfACutOffWriterGainsAnyName`, `TestLoopOfSyncsStarvesNoWrite`; `mount/mapped_file_of_dead_host_cannot_be_renamed` and `mount/appended_file_of_dead_host_replaces_none`, expected to fail.
  Tests that buffered a write after an `fsync` without reaching the cluster now register first. A later independent test found that `leads/lock_passes_without_holders_writes` had been missed, and passed without reaching its unlock; that is now an error.
- **Cost (measured).** The first write after an `fsync` takes a round trip. The median `pwrite` and `fsync` from europe rose from 79–81 ms to 153–156 ms (three alternating runs of 30 on a busy dev cluster).
  By reasoning, that write also waits for an `fsync` that is still running, a `close` after `fsync` saves a round trip, and appends are unchanged.

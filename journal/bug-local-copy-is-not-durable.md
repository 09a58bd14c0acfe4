# A local copy became zeros after a crash, and later runs skipped it

- **Found by** an independent test of the clients, which shut ext4 down after `kivo sync`.
- **Symptom.** The command had exited with 0. After the crash each copy had its size and time, and only zeros.
- **Cause.** Nothing was synced. That ext4 journals the truncation and the rename before delayed allocations is inferred.
- **Fix.** Data is durable before its name, and names before the exit: `fsync` precedes each rename, and the run ends with one `syncfs` per local file system.
  `syncfs` alone would leave the same zeros after a crash during the run. It also covers what a killed run left, which the next one skips as complete.
- **Tests.** `connectors/sync_to_local_disk_keeps_zeros_after_crash`.
- **Cost.** One `fsync` per copied file, up to `--parallelism` at once. `syncfs` also waits for other programs' dirty data.

Exit status 0 also hid extended attributes that the local file system refused. Such a file is still copied, but its path now fails (`connectors/local_copy_drops_extended_attributes`).

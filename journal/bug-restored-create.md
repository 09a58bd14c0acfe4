# A lost create was restored under another mount's lock, or past a `chmod`

- **Found by** independent tests of leases and of the client tools.
- **Symptom.** A file appeared in a directory while the next holder of its lock was working, or after its user had lost the right to write there. `kivo sync --delete`, `zip -r` and
  `shutil.make_archive` took a placeholder for an absent file, and succeeded. A placeholder failed with `EIO` until it was unlinked, and other mounts saw no trace of a successful write.
- **Cause.** A write succeeded before its create was durable. The restoration that made up for it was a new operation of a new session, without the lock or the caller of the first.
- **Fix.** [The first write waits for the create](first-write.md), and nothing is restored.
- **Tests.** `lost_holder_creates_no_file`, `late_create_ignores_revoked_access`, `lost_create_leaves_no_file` and `lost_create_dies_with_its_daemon` in `regression/creates`; `model/first_write.pml`.
- **Cost.** One more round trip and log entry for a save of several writes.

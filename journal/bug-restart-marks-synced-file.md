# A daemon's death marked a synced file as lost

An independent test of clients found it. The daemon died within 0.5 s after an `fsync` on a second descriptor. The writer's `close` failed, and no mount could rename the complete file.

- **Cause.** A save cleaned only its own slot, and left the others to the next maintenance pass. A direct write with `O_SYNC` cleaned none.
- **Invariant.** A successful save cleans every slot that it covers, before its reply.
- **Fix.** `recordSave` settles the open and released slots of the file, and follows such a write too. A failed `fsync` also records its report before the reply.
- **Tests.** `mount/daemon_restart_marks_synced_file_as_lost`, `TestSynchronousWriteSurvivesItsDaemon`.
- **Cost.** A save visits the file's descriptors, as before, and the mount's closed dirty slots.

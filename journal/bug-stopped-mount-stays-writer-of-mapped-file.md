# A mount that stopped cleanly stayed a writer of its mapped files

**Since.** Registration was [removed](writer-registration-removed.md) in version 4, with the tests that asserted it.

- Found by: an independent test of the fixes to lost writes.
- Symptom: after SIGTERM to a mount, another mount's `rename` of a file that was still mapped there failed with `EIO`, although `msync` had succeeded.
- Cause: a mapping pins the write lease, and a client deregisters only after the last pin. The daemon wrote the pages back at its exit, but kept the pins.
- Fix: the daemon ends its mapping leases before it closes the client. The files stay registered if stores may have been lost: the exit has
  abandoned a WRITE of any file, the FUSE connection has ended, or the eviction is still running when the client closes.
- Test: `mount/synced_mapping_of_stopped_mount_cannot_be_renamed`.
- Cost (reasoned): the stop of a mount with mapped files takes up to 1 s longer.

# A daemon that got SIGTERM lost its unlinked open files

- Found by: an independent test of data loss.
- Symptom: after the supervisor had restarted the daemon, a read of a synced, unlinked file failed with `EIO`; its inode had been collected.
- Cause: the daemon closed its session although the mount stayed. Collection rounds wait only for the successor of an expired session.
- Fix: unless the supervisor is stopping or the connection has ended, the daemon returns its leases and leaves the session open.
  The next daemon ends it, as after a crash.
- Test: `data/terminated_daemon_loses_unlinked_file`.
- Cost (reasoned): if the daemon exits before its supervisor has handled a signal that both got, the session stays listed until it expires, and delays collection by up to 40 s.

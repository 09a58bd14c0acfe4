# A daemon's death failed the readers of a log

An independent test of clients found it. A read-only descriptor failed for good, and its mapping got `SIGBUS`, if another descriptor of the file had an unsaved write when the daemon died.

- **Cause.** The next daemon knew only which files were dirty, and failed all their descriptors.
- **Invariant.** A restart fails a read-only descriptor only if it depends on what was lost.
- **Fix.** A slot records, before the reply, that its descriptor has read uncommitted appends. A buffered change of attributes dirties the read-only slots, since any of them may have made it.
  `markLostSlots` fails those, and the readers of a file that was never saved. The others keep reading, and only their `fsync` fails.
- **What remains.** Every writable descriptor of the file fails, also for reads. Its mapping may have lost stores.
- **Tests.** `mount/daemon_restart_fails_readers_of_log`, `data/follower_of_dead_daemons_appends_fails`, `TestRestartFailsOnlyReadersThatDependOnLostChanges`.
- **Cost.** Three atomic loads per read, and per open file twice a second.

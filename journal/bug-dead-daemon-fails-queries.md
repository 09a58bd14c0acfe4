# A dead daemon's lookups failed with ENOMEM

- Found by: a review of the [documented caveats](caveats.md).
- Symptom: a killed daemon's `stat`, `getxattr` and listings failed with `ENOMEM` or `ECONNABORTED`, although the next daemon could have answered them.
- Cause: repeating requests had been [rejected](mount-supervisor.md) by an argument that covers only changes.
- Fix: the shared table holds each query whole, and the next daemon serves it, like a [lock wait](bug-lock-wait-at-restart.md). To that daemon it is a request that was
  still queued in the kernel. A query is resumed once, because it may be the cause of the crash; after a second kill it failed (measured).
- Tests: `mount/killed_daemon_fails_queries`. `TestKilledDaemonIsRestarted` no longer excuses one failed `stat`.
- Cost (reasoned): 216 more bytes for each worker. The call waits up to 10 s for the new session, as the next one would.
- Left open, without an attempt: a direct READ, whose buffer may be a page that the restart drops, and the rest of a listing, whose positions only the daemon knew.

# A truncation after a daemon restart freed no quota

- **Found by** an independent test of [the fix of interrupted overwrites](bug-partial-overwrite-in-full-tenant.md), which had caused it.
- **Symptom.** Other writers got `EDQUOT` for as long as a database kept its shrunk file open.
- **Cause.** The next daemon did not know that the descriptor had written, so it took the truncation for the start of an overwrite.
- **Invariant.** All state that decides whether a descriptor's truncation keeps quota outlives the daemon.
- **Fix.** That state is one type, `OverwriteState`, which the slot holds.
- **Test.** `operator/trim_after_daemon_restart_frees_no_quota`.
- **Cost.** 8 bytes per slot, and one atomic store per write.

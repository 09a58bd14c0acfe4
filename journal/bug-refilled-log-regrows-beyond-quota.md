# A refilled log grew beyond the quota after a daemon restart

- **Found by** an independent test of [the fix of interrupted overwrites](bug-partial-overwrite-in-full-tenant.md), which had caused it.
- **Symptom.** 24 MiB were in use under a limit of 16 MiB.
- **Cause.** A descriptor forgot its overwrite only at its next change of the full file. If another program truncated the file first, the next session granted that size again.
- **Invariant.** An overwrite ends when the client learns that the file has its previous size, whoever has written it.
- **Fix.** `setQuotaSizeLocked` is the only assignment of that size, and ends the overwrites. A save through any descriptor updates the slots of the others.
- **Test.** `operator/refilled_log_regrows_beyond_quota`.
- **Cost.** None without an overwrite.
- **Limit,** by reading. If only another mount refills the file, an idle descriptor does not learn of it, and can grow the file to that size once after a new session.

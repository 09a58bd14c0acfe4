# `kivo cp` missed stores to a mapping on the same mount

- **Found by** an independent test of the connectors.
- **Symptom.** The copy had the content from before a store that `read` already returned.
- **Cause.** The mount committed its client's buffer, but not the kernel's dirty pages.
- **Fix.** It writes back all mappings first, as at a lock handover.
- **Test.** `regression/connectors/cp_misses_own_mapped_stores.py`.
- **Cost** (reasoned, not timed). Each command drops the cached pages of the mount's files that are open for reading and writing.

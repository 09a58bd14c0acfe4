# Concurrent `kivo quota set` commands dropped a limit

- **Found by** an independent test of ordinary programs.
- **Symptom.** `--size` and `--files` ran at once and exited with 0, and one limit was not set.
- **Cause.** Each command read both limits and wrote both back. So did the CSI driver's expansion, and two commands that both created the tenant.
- **Fix.** A change names the limits that it keeps, and apply merges it (`Client.ChangeQuota`).
- **Tests.** `operator/concurrent_quota_set_drops_limit`, `TestConcurrentCreationsOfTenantKeepBothLimits`.
- **Cost.** None.

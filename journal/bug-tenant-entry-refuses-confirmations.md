# A tenant's entry refused the confirmations that it carried

**Found by** a developer, who read how confirmations share entries. It was shown on simulated replicas, not on a cluster.

**Cause.** At a busy replica, the next entry carries the waiting confirmations of all clients. Apply confines a whole entry to the tenant of its operation, so it answered those for files
outside that tenant with `ESTALE`. By the client's code, such an upload then waits for recovery, and a `close` that awaits the confirmation fails.

**Fix.** An entry of a tenant's client carries only that tenant's confirmations. The others leave with another entry, or at the next tick. Apply is unchanged, so this also holds during an upgrade.

**Test.** `TestEntryOfATenantCarriesNoForeignConfirmation`.

# A read-only session's lock waited for an idle yield

**Symptom.** Without a fault, `flock -s` on a mount with a read-only certificate took 51 s. SQLite had locked a file of the same directory 9 s earlier, from the same region.

**Cause.** The log refuses a first lock in a delegated scope. The refused request then either enrolled its session, in the delegate's region, or recorded contention, in any other.
A read-only session may not enroll, so in the delegate's region it did neither. It repeated its request until the scope had been idle for a minute, which a busy writer could have postponed forever.

**Invariant.** A request that a delegation refuses either enrolls its session or ends the delegation. `updateDelegation` enforces it from cluster version 4 on.
`TestReadOnlyLockEndsTheDelegationOfItsRegion` covers directories and single files.

| Option | Verdict |
|---|---|
| Let read-only sessions enroll | A local grant is an exclusive write lease that is never revoked, so a reader could block writes. |
| **Count the request as contention** | Chosen. While such readers lock in a directory, its writers lock through the log too. |

**Wrong guess.** The shard seemed stalled, because `kivo locks` returned only with the lock. The script's `DevCluster.run_command` runs one command at a time, which would explain that. Tenants and quotas play no part.

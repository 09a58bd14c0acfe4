# A failover lost unsaved writes of contended files

**Found by** an independent test of the mount.

**How it showed.** Three mounts change the same files, and one region's nodes are killed for 5 s. That region's mount got `EIO` from `write`, `fsync`, `flock` and `close`.
No saved data was lost. In one of three logged runs the loss came at the expiry of the dead region. In the other two it came 6 s after the restart, with all nodes healthy,
right after a remote node had logged that the client did not return a write lease. So the move back to the local replica lost writes too.

An independent test of the core then found a hang with the first cause below. After a pause of one node for 2 s, `ftruncate` blocked forever: the client
still sent heartbeats to the replica that it had left, so no expiry came.

**Causes.** The logs led to the first. The others were found by reading, and a test in virtual time shows each.

| Cause | Fix | Test in `client` |
|---|---|---|
| After a move to another replica, a pinned lease took no more changes. A write waited for the next lease, that lease for the pin, and the pin's write-back for the write. Only the expiry ended the cycle, and gave the file to another mount. | A move ends no write lease. A pinned one takes changes for as long as its replica cannot have revoked it. | `TestPinThatWaitsForAWriteSurvivesAMove`, `TestPinThatWaitsForAWriteSurvivesAReturnToItsReplica` |
| The write then exchanged its new lease for the expired pinned one, and was fenced. The inode kept only its highest token, so the new one would have hidden the other mount's change from the stale pages. | The inode also keeps the highest token of any other session, and the exchange is deleted. | `TestExpiredPinNeitherLosesNorBlocksLaterWrites`, `TestLaterWriteHidesNoChangeFromAnExpiredPin` |
| An append behind a commit with unconfirmed chunks waited for that commit's answer. The answer waits for the dead region's expiry, which passes the lease on. | Chunks that were stored before recovery could begin cannot be rolled back, so nothing waits for that answer. | `TestAppendBehindAnUnansweredUploadSurvivesAFailover` |
| A new pin used a lease that had expired during its registration. So could a truncation that had spent its attempts on recalled leases. | Both take another lease. | `TestPinUsesNoLeaseThatExpiredDuringTheCommitOfItsFence` |

Version 2 has the first two in its code, and passed the script. It is inferred that it pins less often: holds around changes of size came later.

**Failed attempts.** With only the first two fixes, the script still failed once in 17 runs; which cause that was is unknown. Deleting the exchange alone made a deadlock:
the registration kept the new lease until the old pin ended. It now gives up a recalled lease.

**Cost** (reasoned). Up to 22 bytes in an inode that several sessions have changed, under cluster version 3.

**What remains** is the documented expiry. Mapped stores are lost if the kernel cannot write them back before it, as during a truncation that waits for the dead region, and another mount then changes the file.

**Scripts.** `leases/failover_loses_contended_writes` and `leases/paused_node_deadlocks_ftruncate`.

# Which test guards which guarantee

This is the state at version 4. Checks and faults are those of `kivo verify`, models are in `model/`, and Go tests are in the package named.

## The promises

The numbers are those of [Semantics](../docs/semantics.md#promises).

| Promise | Checks | Models |
|---|---|---|
| 1 | `saved-files`, `edits`, `overwrite`, `ranges`, `full-volume`, `availability` | `upload` |
| 2 | `saved-files`, `overwrite`, `relocated`, `ranges`, `replace`, `attributes`, `permissions`, `names`, `spool`, `append`, `locked-updates`, `directory-times` | `confirmation`, `early_confirmation`, `client_cache` |
| 3 | `lock-exclusion`, `locked-updates`, `fencing` | `fencing`, `lock_delegation` |
| 4 | `minority`, `overwrite`, `replace` | `lease_timing` |
| 5 | `availability` |  |
| 6 | `replace`, `attributes`, `permissions`, `names`, `spool`, `directory-moves`, `directory-removals` | `transaction`, `directory_moves` |
| 7 | `exclusive-create`, `plain-create`, `append` | `acceptance` |
| 8 | `open-unlinked`, `availability`, `locked-updates`, `lock-handover` | `fencing` |
| 9 | `ordering`, `kivo verify compare` | `write_leases` |
| 10 | `publish` | `first_write` |
| 11 | `snapshots` | `snapshot_cut`, `snapshot_retention` |

## Further guarantees

| Guarantee | Guarded by |
|---|---|
| `read`, `sendfile` and `mmap` all see a same-size overwrite, and a follower never sees zeros or a torn record, unless its read overlaps a truncation at a page boundary or is preempted in the page cache | `overwrite`, `append`, `locked-updates`; `mount`: `TestFollowerSeesNoZerosAfterRemoteTruncation`, `TestOnlyResizedFilesBypassThePageCache` |
| Every region sees a save from then on, also through older descriptors and mappings, with `read`, `sendfile` and asynchronous I/O | `kivo verify compare`; `client`: `TestReadWithoutALeaseMissesNoSave`; `mount`: `TestOlderDescriptorsMissNoSave` |
| No two regions see different halves of a `rename` | simulation; `shard`: `TestNoPartOfARenameIsVisibleBeforeAllAre` |
| A dead client's new file keeps its name, and delays no other | `client`: `dead_client_test.go` |
| A listing that is fetched as a difference is complete, and a dead client's cached listing misses no save | `names`, `spool`; `client`: `TestRepeatedListingsFollowEveryChangeAcrossFailovers`, `TestFrequentListerKeepsItsLeaseAndMissesNoSave` |
| A name that was just probed as missing is found | `saved-files`, `names` |
| `stat` of a directory shows every completed change of its entries, and a path through it needs no request | `directory-times`; `mount`: `TestWalkThroughBusyDirectoryNeedsNoRequestAndStatStaysCurrent`; `client`: `TestBusyDirectoryHasCurrentTimesAndLeasedPermissions` |
| `stat` never returns older attributes than an earlier one | `attributes`; `mount`: `TestGetAttrRevealsNoChangeWhileTheKernelCachesOlderAttributes` |
| A `chmod` or `chown` governs the next access on every mount | `permissions`; `mount`: `TestCallsByPathUseTheCurrentOwner`, `TestFormerOwnerChangesNothingThroughADescriptor`, `TestNewOwnerChangesModeAfterAnFstatOfAnyUser` |
| An unprivileged write or truncation clears the set-ID bits that the file has by then | `mount`: `TestUnprivilegedChangeClearsCurrentPrivileges` |
| A failover interrupts no call for a handled signal, and detaches no nested mount | `mount`: `TestHandledSignalsEndNoCallDuringFailover`, `TestNestedMountsSurviveRecalls`, `TestNestedMountsSurviveFailedLookups` |
| Working directories and open directories follow other mounts' renames, also across partitions and restarts of the daemon | `mount`: `TestDirectoriesInUseFollowRenames`, `TestDirectoryInUseFollowsRenameDuringPartition` |
| A mount reads its own unsaved appends at their final offsets, also beside another mount's late append, and after its own lease has expired | `client`: `own_appends_test.go`, `predicted_appends_test.go`; model `predicted_appends`; `mount`: `TestReadersSeeUnsavedAppendsOfTheirMount` |
| A reader reaches the end of a log that its mount keeps appending to | `mount`: `TestReaderReachesTheEndOfABusyLog` |
| A mount reads its own unsaved writes, truncations and mapped writes | `edits` |
| `read`, `write`, mappings, `sendfile` and truncation are coherent on one mount | `mount`: `TestPageCacheOfOneMount`, `TestStatDuringTruncationReturnsNoReplacedSize` |
| A mapped store undoes no other write, and never lands after a lost lease; one mount at a time maps a file writable | `mount`: `TestMappingsOnSeveralMounts`, `TestStoresFromBeforeALostLeaseNeverLand`; `client`: `TestPinnedWriteUndoesNoChangeOfAnExpiredLease` |
| A change or lock recalls other mounts' buffered changes; appenders recall nothing; an expired lease fails only if another mount changes or maps the file | `client`: `write_lease_test.go` |
| `seekdir` returns each later entry once, whatever was created or unlinked; `fallocate`, `SEEK_DATA` and `SEEK_HOLE` work | `mount`: `TestDirectoryOffsetsSurviveChanges`, `TestFallocateAndHoles` |
| Writers of different byte ranges of a file do not overwrite each other | `ranges` |
| A cut-off mount fails calls on cached descriptors and mappings, recovers by itself, and can be unmounted | `minority`, `availability`; `mount`: `TestCutOffMountIsInterruptedAndUnmounted` |
| A paused lock holder lands no late byte, in any file | `locked-updates` under `pause-mount` |
| A lock hands over other files and mapped stores; under a lost one, `read`, `sendfile` and stores fail | `lockclient`: `TestGuardedFilesOnMounts`, `TestNextHolderSeesOtherFilesDuringContinuousWrites` |
| A local lock excludes all other clients, outlives its replica, and delays no write of another file | `client`: `local_lock_test.go`, `local_lock_fault_test.go` |
| A locked counter loses no increment, and SQLite stays intact | `locked-updates`; `lockclient`: `TestLocksOnMounts` |
| Locks are fair and interruptible, and outlive a failover | `lockclient`: `TestBusyClientStarvesNoOtherClient`, `TestInterruptedWaiterLeavesTheQueue`, `TestReconnectStormFailsNoCallAndLosesNoLock` |
| A killed daemon is restarted, and a paused one serves nothing past its lease | faults `kill-mount`, `crash-loop`, `pause-mount`; `mount`: `TestKilledDaemonIsRestarted`, `TestPausedDaemonServesNothingPastItsLease` |
| A handoff or a rolling restart fails no call | faults `handoff`, `handoff-crash`, `stop-node`; `membership`: `TestRollingRestartFailsNoCall` |
| Service continues over a failed link | faults `cut-link`, `cut-one-way` |
| With a region down, a survivor restarts and resumes, if the third region is a witness of its disk | fault `restart-survivor` |
| An empty or old disk catches up before it votes or answers | faults `wipe`, `old-disk`, `repair-crash`; `server`: `TestOldDiskLosesNothingWhileItsWitnessIsAway` |
| Damaged chunks and tables are never served, and are repaired | faults `corrupt-chunks`, `corrupt-tables` |
| Nodes are drained, added, removed and replaced under load | faults `drain`, `drain-crash`; `membership`: `TestReplaceNodeUnderLoad`, `TestDeadNodeIsReplacedAndReturns` |
| A healthy status means that a region may be lost | `chunkserver`: `TestHealthyStatusMeansThatAnotherRegionMayFail` |
| Collection deletes nothing live, and space returns | `open-unlinked`, fault `collection-crash`; `chunkserver`: `TestChurnBeyondTheCapacityNeverFailsAndSpaceReturns` |
| A file's chunks take at most 2.5 times its data plus 32 KiB, once background work is done | `maintenance`: `TestRandomEditsStayWithinTheSpaceBound`, `TestClusterRewritesOnAFullVolumeAcrossFailover` |
| A hung chunk disk delays reads, uploads, recovery, repair and collection by a few seconds, once | `chunkserver`: `TestReadsAvoidAHungDiskAndReturnToIt`, `TestRecoveryAndCollectionDoNotWaitForAHungDisk` |
| No log entry of a faulty client or node stops a shard or breaks its invariants | `shardstate`: `FuzzFaultyEntries` |
| A full volume refuses data with `ENOSPC`; reads and deletes keep working | `full-volume`, `availability`; `client`: `TestWriteFailsWhileVolumeIsKnownToBeFull` |
| A failed or rolled-back commit never undoes or damages one that succeeded | `commitqueue`: `TestFileHoldsExactlyTheCommitsThatSucceeded` |
| Power loss, slow or hung disks, packet loss and stepped wall clocks lose nothing | all checks, on separate machines |
| A certificate has one role and its own sessions, and rotates without downtime | `server`: `TestEachRoleCanCallOnlyItsMethods`; `control`: `TestClientIsConfinedToItsOwnSession`; `membership`: `TestAuthorityRotationUnderLoad` |
| `kivo fsck` finds lost rows and chunks | `fsck`: `TestLossOfAnyRowIsFound`, `TestLostChunkIsFound` |
| `kivo import` keeps owners, modes, mtime, atime and extended attributes, and resumes | `transfer`: `TestImportKeepsEverything`, `TestInterruptedImportResumes` |
| `kivo cp` and `kivo sync` replace each file atomically, and leave no partial one; after SIGKILL, the next run removes it | `transfer`: `TestReadersSeeOnlyWholeFilesDuringReplacement`, `TestInterruptedCopyLeavesNoPartialFile`, `TestCommandsOnMounts` |
| `kivo cp`, `sync` and `rm` have their caller's permissions, and a bad operand changes nothing | `transfer`: `permission_test.go`, `TestBadOperandsChangeNothing` |

## The models

| Model | Covers |
|---|---|
| `lease_timing` | Renewal, expiry and subleases with slow clocks |
| `confirmation` | Holders and release, through handoff, takeover, failback, restart and snapshots |
| `retention` | Retention and return of a subtree lease, with a third holder, moves, expiry and resent entries |
| `early_confirmation` | The leader's read barriers, across a change of leader |
| `client_cache` | The stream to a client, its cache and the kernel's |
| `upload` | Chunks uploaded concurrently with the commit, rollback, and a wiped or moved store |
| `transaction` | Intents, refusals and recovery |
| `directory_moves` | Ancestor locks |
| `fencing` | Expired sessions, and locks that guard other shards |
| `acceptance` | Creates that return before their commit, through transfers of the right, intents, an expiry and the end of its tombstones |
| `predicted_appends` | A follower's unsaved append beside appends under earlier and later leases, through the end of its lease and session |
| `first_write` | A write under an accepted create, the second acceptance, and the mark and read refusal after the end of its session |
| `write_leases` | Grants, recalls, shared appends and fencing tokens, through transfers of the right, the return of a lock, handoff, takeover and a silent holder |
| `lock_delegation` | Local lock grants: claims, yields, freezes and withdrawals, with a lagging or expired replica and a silent holder |
| `snapshot_cut` | Freeze and seal in two shards, with a rename, pending uploads, late commands and a replaced coordinator |
| `snapshot_retention` | The epochs of a chunk, through rollbacks, rewrites and overlapping deletions of snapshots |

Each rule has a macro `BREAK_<RULE>` that removes it. The test searches each model exhaustively, and then requires a
failed assertion from every broken variant. The models check safety for one key, chunk or transaction within small
bounds. Only `acceptance`, `write_leases` and `lock_delegation` check for deadlock. They take Raft as given, and nothing ties them to the code but `kivo verify`.

## The CSI driver

| Check | Result |
|---|---|
| csi-sanity 5.7.0 against a dev cluster | 34 specs pass, none fails; the others cover capabilities that the driver lacks. |
| `helm install` against kube-apiserver 1.34.3 | Every object is accepted. |
| `go test ./internal/csi` | An unprivileged process in its own mount namespace keeps its lock and writes while the plugin's cgroup is killed and the plugin restarted. Unpublishing works during a partition. Publishing again replaces a dead mount, and leaves a paused one. Saves and mappings stay correct while supervisors and daemons are killed. An unmounted target refuses root's writes, with and without the immutable flag. |

VolumeSnapshots are tested through the CSI calls, and have not run under Kubernetes.

Under Kubernetes 1.34.3 with containerd 1.6.20, version 1 passed claims, `subPath`, Helm upgrades, republishing, and restarts of the
plugin, the daemon, the kubelet and containerd under a writing pod. The init container, `hostUsers: false`, the immutable target and the replacement of a supervisor have not run under a kubelet.
The container's script was run in a network namespace, and `go test ./internal/mount` covers an ID-mapped mount in a user namespace.

The driver departs from the CSI specification in two ways: a volume with a single-node access mode can be published more than once, and a name is
unique only within one `parent`.

# A blocked operation starved

- **Found by** independent tests of leases and of stress. The rename over a contended name, and the bulk commands' claims, were found by reading.
- **Symptom.** `rename`, `unlink`, `rmdir`, `utimes` or a save waited for as long as another client kept syncing the file, linking it, or renaming into the directory.
  A rename whose recall took over 1 s was aborted by recovery again and again.
- **Cause.** A blocked operation had no position: it was proposed again a trip after its key became free, and a prepare just failed.
  Recovery could not tell a slow transaction from an abandoned one. A far client's plan was outdated by the time it arrived.
- **Fix.** The shard's state queues blocked operations by the index of their first attempt. After a conflict, a client prepares in ascending
  order of shards, waits in those queues, and defers recovery meanwhile. After two outdated plans it reserves the name first.
  `claim_check.go` has the rules that exclude cycles. The first, parallel attempt defers no recovery, because it can form a cycle with a recall.
- **Rejected by reasoning.** Wait-die needs timestamps, so a client with a slow clock would starve the others.
- **Tests.** `regression/leases/syncing_writer_starves_rename_and_unlink.py`, `busy_directory_starves_utimes_rmdir_and_move.py`, `recovery_aborts_live_rename_forever.py`,
  `regression/stress/hard_links_starve_writer.py`, `regression/connectors/bulk_removal_starves_rename.py`; `TestBlockedOperationKeepsItsPositionUntilItIsAbandoned`,
  `TestFarLinkOutlastsRecoveryAndNearLinks`, `TestFarRenameReplacesNameThatKeepsGettingRemoteInodes`.
- **Cost** (reasoned). None without a conflict. A contended key passes on at the pace of far clients too: two to four of their trips per operation, so hundreds of
  mounts that change one file at once can still wait over 30 s. A dead client's position delays its keys for up to 3 s.
- **Not covered.** A call reserves names in one shard only, so a rename whose two names are both replaced continuously, in different shards, has no bound.

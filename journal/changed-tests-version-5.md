# Review of the tests that version 5 changed

A model that wrote none of the changes read every existing test, script, model and checker that differs from release `272df086`, and each reproducer that changed on its way into `regression/`.
The rule: no limit, timing, workload or seed changes to make a test pass, and a replacement is as strict. [What the checkers accept](verify-excuses.md) is a separate list.

## Repaired

| Test | What it had lost | Repair |
|---|---|---|
| `hung_disk_serves_revoked_certificate`, and its cut-off variant | It waited 5 s for a forbidden read, not 20 s | 20 s again |
| `link_of_appended_file_reports_absent_source` | It ran its race for 30 s, not 60 s | 60 s again |
| `revocation_misses_earlier_renewal` | The assertion that the latest renewal is refused too | Restored |
| `TestCreateThatOutlastsTheTombstonesIsRefused` | That tombstones stay while a region is expired. Logs of version 4 still have that rule | `TestOnlyVersion4KeepsTombstonesWhileARegionIsExpired` |
| `TestVersionRisesOnlyByFinalizationOnEveryNode` | The kind of its first error, which has changed on purpose | It requires the new message |
| `owned_lands_after`, `owned_overwrites_linked`, and the two `data/buffered_create_*` scripts behind them | Their trigger. A write now waits for its create, so the pause delays none, and the other mount always gets `EEXIST`. `owned_overwrites_linked` already did on `272df086` | `late_create_undoes_later_change` delays creates by a partition. On a build without the check of tombstones it fails, and both `*_lands_after*` scripts pass. The old scripts stay |

## Weaker, and not repaired

| Test | Change |
|---|---|
| `file_with_content_is_unreadable_after_loss` | It read at once, and now polls for 30 s. The manual was widened to match: a never saved file with content is refused too. So the reported behaviour remains for 20 s |
| The audit of `kivo verify` | It starts 30 s after the mount answers, so it no longer sees a stale answer right after the last fault. `mayRefuseUnsavedFile` now also covers a failed `open`, and that case of its test was inverted. The audit is otherwise much stricter |
| `hidden_caller_detaches_mount_on_hard_link` | It left `limits.txt` with a wait of 6 s after the restart, instead of 3 s after the kill. The variant without a wait is still listed, so nothing is hidden |
| `open_files_make_sendfile_miss_save` | It waits up to 30 s for an idle daemon, not 5 s, before the saves. It then reads at once, not after 1 s, and requires idleness |
| `sparse_tar_archives_zeros_for_mapped_stores` | It accepts tar's status 1 with "file changed as we read it". The reproducer required 0 |
| `rename_after_lost_create_succeeds` | Unchanged, and its assertion is reached, but PHP now stops at the failed write, so no rename runs. With that error ignored, the case is the open `ignored_write_error_publishes_a_part` |
| `upgradetest`: `verifyUnderFaults` | It runs the previous release's `kivo verify`. That is as strict as before, but no mount gets the new `agreement` check under faults there |
| The mark `slow` | CI skips those scripts of open bugs, so it notices neither a fix nor a script that has stopped working |

## Accepted

- The 15 deleted scripts of `regression/creates`, `placeholders_test.go`, most of `lost_creates_test.go` and `lost_creates.pml`: their mechanisms are gone, and [their faults are replaced](first-write.md#replaced-scripts) by scripts that cannot pass without their trigger.
- The tests of mounts and clusters of version 3, which are now refused. The archives of versions 1 to 3 are still read whole, after a finalization.
- `TestAttributesSetWhileWritingSurviveClose` (4 commits, not 2) and `TestOnlyAStatAfterAWriteAddsACommit` (an `fchmod` that adds access): the cost of a fix, with `access_removal_test.go` for the other case.
- `TestEqualAttributesProveNoLink`, the stripped component in `TestEveryFormatYieldsTheSameTree`, and the ctime in `TestBackgroundChangeTimeNeverGoesBack`: the old expectations were the bugs.
- `acceptance.pml` follows the rule of version 5. The simulation's linearizability check and its uploads are stricter. The shard's checker skips only watch requests, which no earlier test there sent.
- `testMovedDirectoriesBesideRenames` went with the supervisor's rename. `busy_mount_splits_moved_directory` is that of the release again, and is listed as an open bug.
- `killed_daemon_fails_direct_read` changed its workload because it passed without the fix. Its first form passes too.
- The fix that kept readers alive after a daemon's death was undone, and its assertions with it. `daemon_restart_fails_readers_of_log` is listed as an open bug.
- The other reproducers changed only in wording, in shared setup, or to a stricter assertion.
- No script of `regression/programs` was found to lose its trigger. The uploads of PHP use `O_EXCL`. Of those with a plain create, four were run with a trace of `close`, and each still lost its writes.
  They do not require that, so they would pass if a write were committed before the kill.

## Reproducers that are not in `regression/`

These repeat a kept test's bug, or need a mechanism or a release that is gone. The last column is one run of the unchanged reproducer on `40fb06e0`, on a busy machine.

| Reproducer | Kept instead | Result |
|---|---|---|
| `diff_omits_modified_hard_links`, `diff_misses_names_of_modified_file` | `operator/snapshot_diff_omits_modified_link` | both pass |
| `extract_drops_files_of_dot_archive` | `connectors/extract_strips_extra_component` | passes |
| `extract_refuses_pzstd_archive` | `connectors/extract_refuses_valid_compression` | passes |
| `lock_waiter_loses_queue_position` | `locks/lock_waiter_loses_its_position` | passes |
| `restored_create_ignores_revoked_access` | `creates/late_create_ignores_revoked_access` | passes |
| `open_files_livelock_mount` | `mount/open_files_make_sendfile_miss_save` | passes |
| `scan_stops_getcwd_following_renames` | `TestSmallNameLimitsDropNoGuarantee` | passes |
| `lost_holder_creates_file_under_next_holders_lock` | `creates/lost_holder_creates_no_file` | stops at an `EIO`, presumably of its first write, which now waits for the create |
| `removals_fail_create_in_short_partition` | `creates/removals_elsewhere_refuse_create` | no verdict: its removals took so long that the session ended |
| `sync_deletes_saved_copy_of_placeholder` | nothing; placeholders are gone | cannot run |
| `deletion_under_snapshot_stops_full_volume` | `data/deletion_under_snapshot_exhausts_disks`, an open bug | not run |
| `partition_loses_untaken_locks` | `locks/reclaim_loses_untouched_lock` has the symptom, but not the limit of 65,536 holders. The script itself is now in `full_size.txt` | passes |
| Four cases of an upgrade from version 3 | the [refusal of that version](bug-upgrade-state-inferred.md#tests) | cannot run |

## Changes since `40fb06e0`

The same review, by a model that wrote none of them, of `40fb06e0` and each later change or deletion of a test, script, model or list.

| Test | Change | Verdict |
|---|---|---|
| `TestFilteredCacheAgreesWithMemory` | Eviction replaced its full filter, so no loaded segment was scanned again in any seed | Repaired: it fills segments too. It now fails if a key that is set during such a scan is dropped |
| `TestUnlockWritesEachStreamOnce` | It no longer checked how many streams `Unlock` writes itself, or that `Hold` precedes `Send` | Repaired. It now fails without the bound on those writes |
| `TestLateLockedUpdatesAddLockEntriesAtAFixedRate` | Its updates no longer overlap, under the same limit of 900 lock operations | Weaker, since the deferral of claims broke the order of waiters and was removed. The old workload takes 3,600. `TestOverlappingLateLockedUpdatesAreAllKept` keeps its check of the content |
| `stress/full_result_table_blocks_calls_forever` | Deleted with its fix, because it needs a fast host | Weaker, since its replacement has a fake node. The script is back, in `full_size.txt`, and passes. CI skips it, as before |
| `lost_create_leaves_no_file`, `TestNoChangeSucceedsOnALostCreate` | The first append after a lost create must fail, and the second succeed | Accepted: the manual changed with them, and both results are required. The cost is one `EIO` for a program that starts again by an append |
| `TestSlowReplicaKeepsItsLeaseUnderOverload` | Split in two, since the only slow replica now releases its lease | Accepted. The old workload needs 20,000 results instead of 7,000, and allows only that release. Two slow replicas keep the old limits |
| `logs-version-5.json.gz` of `shardstate`, and its generator | Recorded again, with lock markers | Accepted only because version 5 is unreleased. The previous file no longer replays, so nodes of `40fb06e0` cannot share a cluster of version 5 with later ones. The logs of released versions are unchanged |
| `TestSmallNameLimitsDropNoGuarantee` | `40fb06e0` skipped it in the guest after a timeout | That broke the rule, and `cad561e4` undid it: the host compiles, and no limit changed. It passes in the guest in 112 s of its 300 |
| `TestLateMarkerChangeHasNoEffect`, `lock_marker.pml` | A marker's removal now applies after its session's purge | Accepted: that is the fix of [markers left by an unmount](bug-unmount-leaves-lock-markers.md). The removal of an earlier lease, and a new marker after the purge, must still have no effect |
| `.ci/run` | The simulation runs beside the first stage | Accepted: the seeds are the same |
| `expected_failures.txt` | Six fixed scripts left it, and three narrower cases joined it | Accepted: those six changed at most in wording |

The other changes add cases or follow a changed signature.

## Changes from `bcb6b7e6` to `06d4eabd`, and three older ones

A model that wrote none of them compared each with its previous form, by reading.

| Test | Change | Verdict |
|---|---|---|
| `repeated_partial_overwrite_loses_tail` | Three more cases, with only the size checked | Repaired. `posix_fallocate` restored the size, so that case passed if its write failed, and each passed if a call failed before the truncation. It now requires no error, and the new content |
| `new_session_ends_overwrite_reservation` | Merged with `new_session_refuses_preallocated_overwrite`, and its files are sparse | Accepted: all five cases and both waits remain, and holes count toward a quota. The small writes cover 8 MiB instead of 1, and an error of `close` fails every case |
| `follower_reads_partial_record_after_loss` | Replaces the scripts for a restart and for a session's end | Stricter: both faults remain, with cached readers too. It cannot pass if the record was saved, and its control accepts no error |
| `ignored_write_error_publishes_a_part`, and its variant on another mount | Their steps moved to `lost_uploads.py` | Accepted: the calls and the assertion are the same |
| `lost_create_leaves_no_file` | After a daemon restart, the first append to three more names must fail | Accepted: the manual changed with it, and the second append must still succeed |
| `expected_failures.txt` | Four scripts left it | Accepted: two are unchanged, and the others are in this table |
| `killed_close_counts_as_failed` | It uses the library's `sum_metric` | Accepted: the same sums, which now also parse an exponent |
| `directory_fsync_misses_create_lost_with_daemon` | It uses the shared setup, which leaves the directory empty | Stricter: it passed if its `open` failed, and now starts again or ends with `ERROR` |
| `hidden_caller_detaches_nested_mount` | Its create follows the restart at once, not 3 s after the kill | Accepted: that is within the previous daemon's timeouts, where only the kept name protects the mount. The variant with a hard link covers the time after them |

## Full disks, deep trees and waits

Independent testers read these changes. The other tests that changed with them are as strict or stricter.

| Test | Verdict |
|---|---|
| `data/damaged_state_has_no_space_for_salvage` | More assertions, but a timeout of 90 s instead of 60, and no damage that a running node finds |
| `data/deletion_under_snapshot_exhausts_disks` | More assertions, but 60 s instead of 45, and one small disk instead of a quorum |
| `data/restarted_node_has_no_space_for_snapshots` | More assertions, but 90 s instead of 60, one shard, and a leader with space |
| `connectors/rm_fails_on_deep_tree` | Weaker: it stops after 200 levels. `--full` is the original, which no list runs |
| `mount/stalled_lookup_restores_removed_name` | It passed twice on 99b50fae for the reader, so it may not detect its bug |

CI had skipped the first three. Their originals are in `full_size.txt`, with the suffix `_at_full_size`, and each passed once on the first build of the fix.

# A restore of one name of a hard-linked file exceeded a quota

- **Found by** an independent test of [the fix of restores under a quota](bug-restore-needs-quota-for-two-copies.md), which had caused it.
- **Symptom.** 20 MiB stayed in use under a limit of 16 MiB.
- **Cause.** Equal link counts in the snapshot and the volume were taken to mean that the run replaces every name.
- **Invariant.** A copy uses the quota of an existing file only if the run replaces all names of that file.
- **Fix.** After the first `EDQUOT` for a file with hard links, `replacesAllNames` walks the restored tree once, and counts the paths that each such file shares with its source.
- **Rejected.** Refusing every file with hard links would fail the restore of a whole tenant. Waiting until the run reaches the other names would block the workers that have to reach them.
- **Tests.** `connectors/restore_of_hard_link_exceeds_quota`, `TestRestoreFreesAHardLinkedFileOnlyWithAllItsNames`.
- **Cost.** One more walk of the tree, only in that case.
- **Limit.** A link that is made during the run, or a run that is interrupted between two names, can still leave both copies.

# `restore --delete` refused a file with a renamed hard link

- **Found by** an independent test of [the fix of restores of hard links](bug-restore-of-hard-link-exceeds-quota.md), which had caused it.
- **Symptom.** The run deleted the renamed link, waited 20 s, and failed both names with `EDQUOT`.
- **Cause.** It counted no name that `--delete` removes, and compared with a link count from before its own deletions.
- **Invariant.** A replaced file counts as freed if the run replaces or deletes each name that it has at one instant.
- **Fix.** The walk also counts extra names and trees, and reads the link counts itself. The run's deletions wait for it.
- **Tests.** `connectors/restore_with_delete_refuses_renamed_link`, `TestRestoreCountsTheNamesThatItDeletes`.
- **Cost.** The walk also reads the attributes of the destination. It still runs only after `EDQUOT` for a file with hard links.
- **Limit,** by reading. If the run first reaches a name that the volume lacks, that copy replaces nothing, and needs room for both.

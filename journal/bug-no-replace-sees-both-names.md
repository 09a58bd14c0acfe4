# RENAME_NOREPLACE saw both names of a moved file

- Found by: an independent test of changes of names.
- Symptom: the loser of two equal renames got `EEXIST` instead of `ENOENT`, for about 10 of 60 jobs.
- Cause: the kernel decides from two lookups, and the file moved between them. A second node does not help, because it is a present name too.
- Invariant: a target that may be the rename's own source is reported as absent, so that the shard decides.
- Rejected by reasoning: report it as absent at once. In `new/job` to `cur/job` the last components are equal, so the lookup can be that of the *source*
  of a later stage, `cur/job` to `done/job`, which would get a false `ENOENT`.
- Fix: the lookup fails with `ESTALE`. In the kernel's retry the daemon gets every lookup, so their order tells source from target. The source is usually absent
  by then. The same applies in the retry of a rename that the daemon has refused because its source had a timeout.
  Such a call no longer gets a second node, which could only detach mounts.
- Tests: `history/rename_noreplace_sees_both_names`; `TestMovedNames/no_replace_races` and `no_replace_stages`.
- Cost (counted in the code): one more path walk, if the mount has served the file under another name with the source's last component.
- Left open, by reading: `EEXIST` remains for a hidden caller, without `CAP_SYS_ADMIN`, if the thread may have spent its retry, and if the kernel revalidates an old
  entry of the same file at a target with the source's last component. An error there could invalidate the entry of a source.

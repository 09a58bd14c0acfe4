# Two mounts claimed one hard-linked job

- Found by: independent tests of histories and of changes of names.
- Symptom: with no fault, two mounts both succeeded in `rename(new/job, cur/job)` if the job had a second link, or had just lost it.
- Cause: `vfs_rename` returns 0 without a request if source and target are one node, which is right only for two links. The mount took equal ctimes in
  the two lookups as proof of that. But a lookup reads the name and the attributes at different times. The attributes could be older than the name
  (cached), or newer (in another shard, or read after a commit of the mount's own writes).
- Invariant: a decision rests on values that held at one instant, or on a precondition in the log.
- Fix: the stamps are deleted. `InodeClient.AreLinks` proves at the target's lookup that the names held the inode together: either all are leased at
  once, or they are read between two reads of one committed version of the inode. Without a proof, the target gets a second node and the shard decides.
- Tests: `history/hard_linked_job_in_other_shard_has_two_claimants`, `linked_job_outside_its_shard_has_two_claimants` and
  `linked_job_with_unsaved_write_has_two_claimants`, one for each way in which the reads differ; `TestAreLinksNeedsBothNamesAtOneInstant`.
- Failed attempt, by the tester: ignoring the stamp of cached attributes fixed only the first script.
- Cost (counted in the code): the lookup of a file that this mount has also served under another name reads the caller's system call from `/proc`.
  For a hidden caller it probes the directory's lock instead. A rename between two links that are not leased takes up to 6 more reads.

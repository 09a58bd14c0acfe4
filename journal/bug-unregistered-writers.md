# An incomplete file replaced a saved one

The limit was documented, and an independent test reproduced it: while a writer was cut off, or after its host died, another mount renamed half a file over a saved one.
The same test found that a `rename` whose target appeared during the call skipped the recall. Tests of data and locks found marks that outlived a rewrite of the file.
A test of the fixes found the same result when a restarted daemon fenced its predecessor, and so ended its leases, before it marked the file.

- **Cause.** Only the writer knew of its unsaved changes. Its mark came late or never, and had no order relative to other mounts' truncations.
- **Fix.** A client registers in the inode before it accepts a buffered change, and deregisters behind its commits at `close` or a recall. Apply lets a file replace another
  only without other sessions' registrations. A mark applies only while its registration exists, and takes that lease's token.
- **Choices (reasoned).** `fsync` keeps the registration, since otherwise each write and `fsync` of a database would take two commits. So a file that was synced but still open
  when its host died is refused too. For that reason only replacement is refused: a log can still be rotated.
- **Later.** Absent names are [now refused too](bug-torn-upload-takes-absent-name.md). Between a restarted daemon's fence and its deregistration, an intact file that is still open is refused.
- **Failed attempt.** Registering again under each new lease committed the truncation of an overwrite alone after a partition, which failed `TestSavesAndReadsUnderFaults`
  in 12 of 72 runs. A change now keeps the registration's lease while that is held, and 84 runs passed.
- **Tests.** The scripts `incomplete_file_replaces_saved_file`, `rename_replaces_new_file_without_recall`, `fence_lets_rename_precede_lost_writes_mark`, `truncation_keeps_lost_writes_mark` and `stale_holder_marks_rewritten_file`;
  `TestFileOfACutOffWriterReplacesNothingButCanBeRotated`, `TestReplacementWaitsForAWriterWhoseLeaseHasExpired`.
- **Cost (round trips counted in a simulated cluster).** An overwrite takes two instead of one. A `close` after `fsync` takes one instead of none.
  By reasoning, each save adds a log entry, and a replacing `rename` waits up to 10 s instead of 3 s for a silent writer.
- **Since.** Registration was [removed](writer-registration-removed.md), with the scripts that asserted it.

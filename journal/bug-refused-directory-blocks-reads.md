# A refused directory rename made a file unreadable for a minute

**Since.** The [rule of the first save](first-save-rule.md) replaced this mechanism in version 4, and the tests that asserted it were
deleted.

**Found by** `kivo verify` under all faults: 11 `availability` violations in 1.35 million operations.

**How it showed.** A mount lost a write with its session. A process's rename of a directory above the file reported that loss. Every `open` of the file by that process then failed for 60 s, although it was saved again meanwhile.

**Cause.** The refusal exists to fail the copy that `shutil.move` makes next. Only a truncation to 0 ended it, because nothing recorded which bytes were lost.

**Failed attempt.** The first refused `open` ended the refusal. An independent test then had another thread read the file, or gave it a second link, and `shutil.move`
published the incomplete file in 6 of 6 cases. Ending it at any save, or at an overwrite of the stored content, was rejected by reasoning: rewriting a header would pass for a file whose body was lost.

**Fix.** Each slot of the supervisor's table has the highest offset of its descriptor's changes, so it survives the daemon. The refusal ends when a descriptor on that mount, opened after the loss,
saves every byte up to both that offset and the file's size. A lost append has no known offset, and a file's own refused `rename` may stem from another mount's loss. Those still need a truncation, as does the mark.

**Cost (reasoned).** 8 bytes per slot, and a scan of the current refusals at each save.

**The check** rejected refusals that the manual states, and then accepted too many. It now accepts one refused rename after a lost write, unless an `fsync` has reported it,
and refused opens of that file for a minute or until it is saved. On an impaired mount, a failed write excuses `EIO` only on its own file.
It still accepts a further refusal after those during a fault, and opens by another process on that mount.

**Tests.** `programs/refused_directory_blocks_reads`, `programs/reader_thread_consumes_copy_refusal`, `TestCopyRefusalEndsOnlyWhenContentAndLossAreOverwritten`;
`check`: `TestIncompleteTreeMayBeRefusedOnlyOnce`, `TestFsyncAndSaveEndTheExcusesOfAnIncompleteTree`, `TestFailedWriteExcusesOnlyARecentEIOOnItsMount`.

# A refused directory rename made a file unreadable for a minute (open)

**Found by** `kivo verify` under all faults: 11 `availability` violations in 1.35 million operations.

**How it showed.** A mount lost a write with its session. A process's rename of a directory above the file reported that loss. Every `open` of the file by that process then failed for 60 s, although it was saved again meanwhile.

**Cause.** The refusal exists to fail the copy that `shutil.move` makes next, but it outlasted that copy's one `open`.

**Failed attempt.** The first refused `open` ended the refusal. An independent test then had another thread read the file, or gave it a second link, and `shutil.move`
published the incomplete file in 6 of 6 cases. That is worse, so it is undone. Ending the refusal once the file is saved again was not tried.

**The check** now accepts what the manual states: one refused rename after a lost write, and refused opens of that file for a minute. It does not notice if an `fsync` had already reported the loss.

**Tests.** `programs/refused_directory_blocks_reads`, expected to fail; `programs/reader_thread_consumes_copy_refusal`; `check`: `TestIncompleteTreeMayBeRefusedOnlyOnce`.

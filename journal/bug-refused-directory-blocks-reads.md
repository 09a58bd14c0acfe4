# A refused directory rename made a file unreadable for a minute (open)

**Found by** `kivo verify` under all faults: 11 `availability` violations in 1.35 million operations.

**How it showed.** A mount lost a write with its session. A process's rename of a directory above the file reported that loss. Every `open` of the file by that process then failed for 60 s, although it was saved again meanwhile.

**Cause.** The refusal exists to fail the copy that `shutil.move` makes next, but it outlasted that copy's one `open`.

**Failed attempt.** The first refused `open` ended the refusal. An independent test then had another thread read the file, or gave it a second link, and `shutil.move`
published the incomplete file in 6 of 6 cases. That is worse, so it is undone. Ending the refusal once the file is saved again was not tried.

**The check** rejected refusals that the manual states. It now accepts one refused rename after a lost write, and refused opens of that file for a minute.
An independent review found that it accepts more: a rename after an `fsync` has reported the loss, a further refusal after those during a fault, and opens by another process.
On an impaired mount, a failed write also excuses `EIO` on unrelated files, as any fault did in version 2.

**Tests.** `programs/refused_directory_blocks_reads`, expected to fail; `programs/reader_thread_consumes_copy_refusal`; `check`: `TestIncompleteTreeMayBeRefusedOnlyOnce`.

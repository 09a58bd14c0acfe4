# A refused directory rename made a file unreadable for a minute

**Found by** `kivo verify` under all faults: 11 `availability` violations in 1.35 million operations.

**How it showed.** A mount lost a write with its session. A process's rename of a directory above the file reported that loss. Every `open` of the file by that process then failed for 60 s, although it was saved again meanwhile.

**Cause.** The refusal exists to fail the copy that `shutil.move` makes next, but it outlasted that copy's one `open`.

**Fix.** For a process that the daemon can see, the first refused `open` ends it. The check accepts one refused rename and one refused `open` after a lost write, as the manual states.

**What remains.** Hidden callers share one record, which still lasts a minute. Another thread of the copying process can take the refusal.

**Tests.** `mount`: `TestRefusedDirectoryFailsOneOpenOfAVisibleProcess`; `check`: `TestIncompleteTreeMayBeRefusedOnlyOnce`.

**Cost (reasoned).** None.

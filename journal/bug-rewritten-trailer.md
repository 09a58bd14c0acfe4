# A backup of a growing file had its old size and its new bytes

- **Found by** an independent test of the fix for [torn growing files](bug-torn-growing-file.md).
- **Symptom.** Each update overwrote the closing bracket of a JSON array and extended it. `kivo sync` stored a copy without a bracket, and exited with 0.
- **Cause.** Both passes followed the overwrite, so they agreed. Nothing tied them to the time at which the size was read.
- **Fix.** The first pass continues until a read ends at the end of the file, so every byte is read before and after one instant of known size.
- **Same area.** `kivo sync` of a dangling symbolic link exited with 0 and copied nothing. It now fails.
- **Tests.** `regression/connectors/sync_cuts_off_rewritten_trailer.py`, `TestSyncRefusesADanglingSource`.
- **Cost** (reasoned, not timed). A file that more than doubles during the third attempt, and grows by over 64 MiB, fails.

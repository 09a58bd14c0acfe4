# `kivo fsck` passed a damaged file that was being written

- **Found by** an independent test of the operator's tools.
- **Symptom.** No problem and no skipped inode in 20 of 20 runs, beside a `pwrite` and `fsync` loop on a file without any chunk.
- **Cause.** No chunk of a file with a pending write was checked.
- **Fix.** Only the chunks whose own upload is unconfirmed are left out.
- **Test.** `regression/operator/fsck_skips_files_being_written.py`.
- **Cost.** None.

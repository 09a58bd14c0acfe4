# `kivo import` never finished a tree with access control lists

- **Found by** an independent test of the operator's tools.
- **Symptom.** After 15 runs, 15,632 of 16,000 files were copied, and each run advised to run it again. Separately, the destination `kivo:/www` created a directory `/kivo:`.
- **Cause.** A path with an access control list is copied and reported as failed, in every run, and 1,000 failures ended a run.
- **Fix.** Those reports no longer count toward that limit. The destination may have the prefix that the other commands require.
- **Tests.** `regression/operator/import_never_finishes_with_acls.py`, `TestImportAcceptsTheVolumePrefix`.
- **Cost.** None.

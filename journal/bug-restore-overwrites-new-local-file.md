# `--keep-existing` replaced a file that was saved during the restore

- **Found by** an independent test of backups.
- **Symptom.** With `--to-local`, a file that a program saved while its name was being restored was replaced, with exit status 0.
- **Cause.** The flag `RENAME_NOREPLACE` was a field of the volume's directories, and system calls never got it.
- **Fix.** `publishInode` passes the run's flags to every destination. Where the flag gives `EINVAL`, as on NFS, a link and an unlink replace the rename; no test covers that.
  The other program's file counts as kept. In the volume that path used to fail.
- **Tests.** `connectors/local_restore_overwrites_new_file`.
- **Cost.** None.

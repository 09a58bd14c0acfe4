# `sync --delete` removed its own source

- **Found by** an independent test of the connectors.
- **Symptom.** The source was a `--subdir` mount of a directory inside the destination. The run was not refused, and all 40 files were lost.
- **Cause.** The ancestors of a path came from `..`, which leaves a mount at its root.
- **Fix.** A mount reports the volume's directories above its root, and the checks for nested operands include them.
- **Test.** `regression/connectors/delete_removes_source_in_subdir_mount.py`, also with `--import`.
- **Cost** (reasoned, not timed). One `getxattr` per mount on the path.

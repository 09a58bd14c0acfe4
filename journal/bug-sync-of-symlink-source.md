# `kivo sync` of a symbolic link to a directory copied nothing

- **Found by** an independent test of the connectors.
- **Symptom.** The backup gained a dangling link and kept its outdated files, with exit status 0.
- **Cause.** A source was followed only with a trailing slash, although the manual says that the slash is optional.
- **Fix.** `sync` follows a source that leads to a directory.
- **Test.** `regression/connectors/sync_of_symlink_source_copies_nothing.py`.
- **Cost** (reasoned, not timed). None.

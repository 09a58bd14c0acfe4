# `kivo sync --delete` deleted its source after a daemon restart

- **Found by** an independent test of the clients, as a lead from reading. A script then confirmed it.
- **Symptom.** The source was inside the destination, whose mount daemon died during the command's first request. The command deleted the source, and one of its files existed nowhere afterwards.
- **Cause.** Any error of `GetLocation` made a directory count as local. Its inodes then had other IDs than the same inodes in another mount, so the check for nesting found no match.
- **The same mistake elsewhere.** An error ended the list of a directory's ancestors. It made a symbolic link count as dangling, which could then replace its own target.
  It hid `plugins/shop` from the check of `sync --delete shop plugins`. `kivo owner` took a path in a failing mount for one from the root of the volume.
- **Fix.** A check passes only on a definite answer. A directory is local if its file system has no location attribute, or the mount table gives it another type. Any other error fails the command.
- **A bug of that fix.** Another test found that `cp -r` failed in a directory that was moved out of its bind mount, where `..` gives `ENOENT`.
  That is a definite answer too: `connectors/copy_fails_outside_bind_mount`.
- **Tests.** `connectors/delete_removes_source_after_daemon_restart`, and `operand_check_test.go`, which fails each path resolution in turn. The ancestors and `kivo owner` were fixed by reading.
- **Cost** (reasoned). A command that meets a daemon's death must be repeated. No further call is made without an error.

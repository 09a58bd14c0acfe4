# A copy wrote temporary files into a directory that had left its tree

- **Found by** an independent test of the connectors, by reading; the test below confirmed it.
- **Symptom.** After the move, `kivo sync` created and removed a `.kivo-partial-` file there, which changed the directory's modification time.
- **Cause.** The create of a large file's temporary copy had no [path precondition](bug-directory-moved-out.md). Only its rename did.
- **Fix.** The file is created by the same guarded transaction as a directory or a symbolic link, and then opened. One that exists at the move is still removed afterwards.
- **Wrong guess.** That `rm` counts the files of such a directory as deleted. `TestRemoveCountsNoFileOfADirectoryThatWasMovedOut` passed without a change.
- **Test.** `TestSyncCreatesNoTemporaryFileInADirectoryThatWasMovedOut`.
- **Cost** (reasoned, not timed). For each file outside a batch, a transaction, an open and the registration of a writer replace one create.

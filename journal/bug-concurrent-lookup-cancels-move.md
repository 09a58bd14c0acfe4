# A concurrent lookup cancelled a directory's move

- **Symptom.** With hidden callers and no file handles, `open` below two moved directories failed with `ESTALE` in
  `TestNodeIdentityForInvisibleCallersWithoutFileHandles/renames/moved_locked_directory`: 2 of 6 traced runs on a loaded machine.
- **Wrong guess.** That the supervisor's walk held the kernel's rename lock. The traces showed no such conflict.
- **Cause.** The supervisor's walk waited for the caller's lookup, and then revalidated its entry under the parent's shared lock.
  That lock blocked the probe that confirms a move, so the daemon took the revalidation for a failed move, and cancelled it.
  The next directory of the path then got an alias.
- **Fix.** Only a thread's second lookup shows a failure. Another thread's lookup joins the move and is answered at once.
  A lookup below an unconfirmed move waits up to 100 ms for its confirmation. 24 of 24 runs passed afterwards.
- **Limit** (reasoned). All hidden callers have thread ID 0, so without file handles two of them can still cancel a move.

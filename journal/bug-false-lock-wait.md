# The supervisor took other sleeps for a wait on a lock

- Found by: CI, where `TestNodeIdentityForInvisibleCallers` failed once.
- Symptom: after another mount's rename, a hidden caller's `O_PATH` descriptor had a second kernel node, in a directory that nothing else used.
  If it happens twice in one `open`, that fails with `ESTALE`.
- Cause: `runWatched` took any uninterruptible sleep of its thread for a wait on a page or directory lock. `request_wait_answer` in
  `fs/fuse/dev.c` sleeps that way after any signal, and the Go runtime preempts threads with `SIGURG`. So the probe of a free directory
  lock reported it held. A build that logged the thread's wait channel showed this once in about 3,000 repetitions on a loaded machine, and in
  every repetition with added signals. That CI's failure had this cause is inferred.
- The same mistake elsewhere (by reading): a page fault or an allocation before a notification could report a size as raised, or a page drop as started, too early.
- Fix: the watched thread blocks all signals, and counts as blocked only inside one of the system calls that take those locks.
- Test: `TestNodeIdentityWhileSupervisorIsPreempted` (failed 4 of 4 runs before). The page fault has no test.
- Cost (reasoned): two changes of the signal mask for each watched call, and a second read of `/proc` for each poll.

# A stat found a name that its own mount was unlinking

- Found by: `kivo verify --seed 32 --duration 4m --max-extension 1m`, once in 4.6 million operations, with no fault active.
- Symptom: west's `unlink` ran from 0 to 166 ms. East got `ENOENT` by 148 ms, and an `lstat` on the unlinking mount that began at 157 ms found the file.
- Cause: other regions wait until a mount has acknowledged the recall of its own change. The mount did so once the daemon had the result,
  and counted on the reply to expire the kernel's entry. But the caller does that when it wakes, in `fuse_unlink`. Until then other threads find the entry.
- Missing invariant: a recall is acknowledged only when the kernel serves the name no longer, whoever expires it.
- Fix: the record of the timeout stays, with the thread that ends it. The recall waits until that thread has slept or run, or the timeout has expired.
  A notification would prove the same, but it waits for the directory's lock, which the next `unlink` of `rm -r` holds for a round trip.
- Same kind, by reading: another thread's late revalidation could restart the timeout of a rename's source after the kernel's retry had ended it.
  The refusal now waits for such threads.
- Tests: `mount/stalled_remover_keeps_name` failed in 5 or 6 of its 6 rounds before the fix, and in 6 on `d137f2c`, so the release has the bug.
  `TestOwnRecallWaitsUntilItsCallerHasRun`, `TestRenameWaitsForRevalidationThatWouldUndoItsRetry`. That the recorded run had this cause is inferred from its times.
- Wrong guess: that other regions do not wait for a mount's own recall, so that every `unlink` of a cached name needs the retry that a rename gets.
  `exemption.go` exempts only the mount's own calls. A probe without a starved caller made 143 overlapping calls and found nothing.
- Cost (reasoned): one read of `/proc` per mutation of a name that has a timeout. For a hidden caller, other mounts wait 0.1 s for that name, which is an assumed bound.
- Second find, by an independent test: a caller of `mkdir` that was also late for its lookup started the timeout of the absence after the recorded one, so the wait ended early.
  A mutation now extends the record by a full timeout (`TestMutationCoversTimeoutThatItsCallerStartedLate`). With two busy processes, 0 of 16 rounds were stale, against 1 of 8.
  With eight, 15 of 16 still were. Inferred cause: the stall then outlasts the record, which is the documented limit for stalls of over 1 s inside the kernel.

# A shell's redirection hides a loss

**Since.** The script demanded more than any promise, and was deleted. The behavior is a
[limit](../docs/semantics.md#where-the-promises-stop).

- **Found by** a review of the documented limits.
- **Symptom.** The daemon is killed between the write and the close of `{ echo new; ...; } >file`. The shell exits with 0, and the file is empty.
- **Cause.** `close` fails, and the shell discards that. It checks only `write`, so only a `write` that waits for its commit can reach it.
- **Failed attempt.** That is `O_SYNC` for every file, since no request tells a shell from a program that checks `close`. On a dev cluster, 64 writes of 4 KiB from europe
  took 5.1 to 5.4 s with it and 0.23 to 0.29 s without, in three alternating runs. The time grows with each write, so it was not adopted.
- **What holds.** The file can be neither renamed nor linked, and the next `fsync` of it on that mount fails.
- **Test.** `regression/programs/shell_redirection_hides_lost_writes.py`, which is expected to fail.

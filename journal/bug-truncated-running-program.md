# A failed `open` truncated a running program

An independent test of the mount found that `open(O_RDONLY | O_TRUNC)` failed with `ETXTBSY` and still emptied the file.

- **Cause.** For that mode `handle_truncate` checks only after the `OPEN` request, in which the daemon truncates.
- **Fix.** The daemon refuses it while the file is open with `__FMODE_EXEC`. By reasoning, that also refuses it for a running program's
  interpreter, and an `execve` that races with the `open` can still see the truncation.
- **Test.** `TestOutdatedKernelSizeDestroysNothing`, subtests `running_program`.
- **Cost (reasoned).** The refusal takes 100 ms.

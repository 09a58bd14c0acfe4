# A `flock` outlived its exited holder

An independent test at the mount's limits found `EWOULDBLOCK` after `waitpid` for a holder with 15,000 open files.

- **Cause.** RELEASE is a background request. Linux holds those beyond 1,024 back, and a lock request overtakes them. The daemon waited only for 100 ms after the FLUSH.
- **Invariant.** A lock request follows every RELEASE that the kernel has queued.
- **Fix.** If another descriptor has a lock on the file and has had a FLUSH, the request first sends a marker through the kernel's queue: an empty `NOTIFY_RETRIEVE`.
  If fewer than 1,024 background requests can have been unanswered then, none was held back. Otherwise it repeats, at most until as many as can have been queued are read.
  Waiting for an empty queue instead would never end on a busy mount.
- **Test.** `locks/flock_outlives_exited_process`. The original, with 15,000 separate files, passed 5 of 5 exits.
- **Cost.** One more pass through the device for such a lock request; not timed.
- **Left.** `retryAfterRelease` still waits a fixed 100 ms. So behind such a backlog, `ETXTBSY` or the error of a lost lock can outlast the exit (read, not run).

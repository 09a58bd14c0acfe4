# Idle write-only files slowed every lock

- **Found by** an independent test at the limits.
- **Symptom.** With 70,000 idle files of one shard open with `O_WRONLY`, each uncontended `flock` took 1.7 to 5.3 s.
- **Cause.** A lock refreshes each open file that has no lease, because `lseek` takes the kernel's size. Only readers pinned their leases. Beyond 32,768, each refresh evicted another file's lease.
- **Fix.** A refresh of more files than one round trip serves, which is 256, first pins the lease of each file without a reader. The pin ends with the file's next change or its last close.
- **Rejected** (reasoned). A pin after every open would cost each slow upload a request and a recall, also on mounts that never lock. A watch of writers makes them [recall each other](caveat-attempts.md).
- **Tests.** `regression/locks/every_lock_fetches_idle_writers.py` counts requests with 36,000 files: 39,410 for the first lock and then none, against 19,672 and still 4,085 for the eighth.
  `regression/stress/open_writers_delay_every_lock.py` has the full size: 7.9 s for the first lock on a busy machine, and then at most 5 ms.
- **Cost.** That first refresh sends two requests for each file instead of one. It recurs when the mount loses its lease on the shard.

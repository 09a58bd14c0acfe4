# Two mounts mapped a file after a lost session

- **Found by** an independent test of locks.
- **Symptom.** A mount lost its mapping lock with its session, and both it and the next holder kept storing.
- **Cause.** The mount asked for the lock once per descriptor.
- **Fix.** Each write-back repeats the request, which is local while the lock is held. A lost lock refuses the mapping.
- **Test.** `regression/locks/two_mounts_map_after_lost_session.py`.
- **Cost** (reasoned). After `kivo evict`, a mapping is refused even if no other mount maps the file.

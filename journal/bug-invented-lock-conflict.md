# A silent mount's lock was reported as held

- **Found by** an independent test of locks.
- **Symptom.** After a region failure, the only process that mapped a file got `EIO` from `msync`, and then `SIGBUS`.
- **Cause.** A non-blocking request failed after 3 s without an answer from the last holder's mount. The mapping lock took that for a live mapping.
- **Fix.** The timeout is deleted. A request fails only if a process holds a conflicting lock, and otherwise waits until the holder answers or its session ends.
- **Test.** `regression/locks/mapping_refused_after_region_failure.py`. `TestNonblockingRequestWaitsForASilentHolder` replaces the test of the timeout.
- **Cost** (reasoned). `LOCK_NB`, `F_SETLK` and `F_GETLK` wait for up to a session term when the last holder's mount is dead or cut off. A lock that they then get cannot be reclaimed.

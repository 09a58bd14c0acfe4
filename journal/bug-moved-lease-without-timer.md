# A lease could end without expiring the kernel's caches

- **Found by** an independent test of leases, by reading. It was not seen on a mount.
- **Cause.** A route that moved to an open stream got a valid lease at once, but the client started its timer only at the next heartbeat reply.
  If the lease ended before that, `ExpireLeases` was not called.
- **Fix.** The one function that extends a lease reports it. A lease that has ended by the time of its report is expired at once.
- **Test.** `TestMovedLeaseIsReportedAsSoonAsItIsValid`.
- **Cost.** None.

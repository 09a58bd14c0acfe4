# A revoked administrator's change of an owner could apply late

- **Found by** a review of the [fix of revocations](bug-revocation-misses.md). It is known only from the code.
- **Cause.** The control log checks the administrator, but a shard applies the change. The first node stopped sending 7 s after its check, and nothing bounded the time in the network:
  from that node to a replica, and from the replica to its leader.
- **Fix.** *No leader appends an administrator's change later than 7 s after the start of a check that it has passed.* The request names its administrator. The replica's node has the control log check that again,
  and proposes the entry with an append deadline, as for a client's operation. A revocation returns 10 s after it has applied. No rule of apply changes.
- **Rejected by reasoning.** A fence in each shard: a revocation would then need every shard, and a new stored field.
- **Failed reproductions.** A delay of 20 s on real processes, and one of 13 s in virtual time, changed no owner late without the fix. The inferred reason is that a connection closes after at most 10 s of silence,
  and drops what it still holds. The bug then needs a copy that is sent late in the 7 s, and a delay of over 3 s.
- **Cost.** One more commit of the control log for `kivo owner pin`, `unpin` and `move`. A node of version 4 ignores the administrator.
- **Tests.** `TestOwnerChangeThatArrivesAfterRevocationIsRefused` and `TestCommandThatReachesTheLeaderAfterItsDeadlineIsDropped`, one for each hop.

# A dead session never expired while the control leader kept changing

- **Found by** an independent test of locks.
- **Symptom.** While one link was down for 4 s of every 9 s, a dead mount's lock was not released in 90 s, and `kivo evict` timed out.
- **Cause.** Only the leader knew of renewals, so each new leader restarted every term.
- **Fix.** The entry that a batch of renewals already committed now lists the sessions. Every replica runs the timers, and stops them while it knows no leader. A new leader reads them once it has applied all earlier entries.
- **Test.** `regression/locks/flapping_link_keeps_dead_session.py` and `TestSessionExpiresAcrossChangesOfLeader`. The script now cuts the mount off, because a restarted daemon ends its predecessor's session at once. The test that a new leader grants a full term became one that it honors its predecessor's renewal.
- **Cost** (reasoned). A few bytes of log per renewal.

# A rename that had failed replaced a later save

- Found by: an independent test of leases, and a review of every way in which a call can return before its operation.
- Symptom: `rename` failed with `EIO`. Another region then saved the target, and the rename arrived and replaced it. The triggers were a partition, the loss of the quorum,
  an eviction, and `Client.Close`.
- Cause: a call failed when its session ended on the client's clock, but only a fence in the log stopped its operation. That fence can be late by any time:
  the timers of sessions stand still without a quorum.
- Invariant: a failed change precedes every call that starts later, or never applies.
- Fix: no leader appends an operation after its session's deadline, which each hop converts to the clock of the next (`peerclock`). An append fixes all preceding entries,
  however late it commits. `Session.run` fails an unanswered change once its shard confirms a fence, or 3.15 s after the deadline, when all older leases have ended.
  An expired proposal is resent without its operation, so that its claim of a name ends. No rule of apply changes.
- Rejected: "a failed change never applies". A new leader cannot tell an appended entry from an acknowledged one, so a client without a quorum would have to block for ever.
  A later error alone is no fix either, because the outage can be longer.
- Tests: `late/failed_rename_replaces_later_upload`, `late/failed_rename_outlives_loss_of_quorum`, `late/evicted_mounts_rename_replaces_later_save`,
  `late/api_close_fails_rename_that_applies_later`, `TestLeaderAppendsNoProposalAfterItsDeadline`, and the simulation.
  Without the fix, 4 of its first 300 seeds fail. That needed a new fault, which delivers a region's messages just after the error: with the other faults, none of 600 seeds failed.
- Cost: no round trip and no log entry, but about 7 bytes in each frame and each Raft append. The first operation of a stream waits for one heartbeat.
  Measured on the prototype, with few samples on a loaded host: a cut-off change fails after 11.4 to 12.8 s instead of 8.4 to 10 s, and a cut-off `Client.Close`
  with a change in flight takes 11.6 s instead of 1 s.
- Limits: a client, node or leader of version 4 enforces no deadline. A leader's clock must not pause unnoticed.

## The first fix hung changes behind a slow link

An independent test found that at a round trip of 4.8 s a session lived, but no change returned. The append deadline was the session's, which counts from the sending of a renewal,
so each copy had expired when it arrived. It now counts from the renewal's answer. A cut-off change fails one round trip later than before, and still within 13.15 s of the cut.
`regression/late/slow_link_never_commits_in_live_session.py` shows it.

# A shard whose state was damaged in two regions never recovered (partly open)

- **Found by** the author of the [salvage of states](bug-damaged-block-discards-all-replicas.md), by reading.
- **Symptom.** Both replicas asked to rejoin under new IDs, and the third had no quorum to admit them.
- **Cause.** A replica that had lost only its state also gave up its log and its vote.
- **Fix.** It keeps voting and appending, gets the leader's state outside Raft, and restarts on that and its own log.
- **Tests.** `TestStatesLostOnTwoNodesAreFetchedFromTheThird`, `shard_damaged_in_two_regions`.
- **Cost.** None known.
- **Remains.** If the only replica with a state has a shorter log than both others, neither may vote for it, and they cannot lead, because the list of voters is part of the state.
  Nothing is discarded. Storing that list with the log might let one of them lead until the third has caught up; this was not tried. `only_intact_state_lags` is expected to fail.

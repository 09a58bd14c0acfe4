# A shard whose state was damaged in two regions never recovered

- **Found by** the author of the [salvage of states](bug-damaged-block-discards-all-replicas.md), by reading.
- **Symptom.** Both replicas asked to rejoin under new IDs, and the third had no quorum to admit them.
- **Cause.** A replica that had lost only its state also gave up its log and its vote.
- **Fix.** It keeps voting and appending, gets the leader's state outside Raft, and restarts on that and its own log.
- **Tests.** `TestStatesLostOnTwoNodesAreFetchedFromTheThird`, `shard_damaged_in_two_regions`.
- **Cost.** None known.
- **Second cause.** If the only replica with a state had a shorter log than both others, neither could vote for it, and they could not lead, because the list of voters is part of the state.
- **Second fix.** Their rejections of its pre-vote name the start of their logs. The candidate commits up to there, and sends them its state. They take it only if their log has its last entry.
  Without that commit, a candidate that has lost power keeps a state that is too old. No stored format changes, and the cost is a wait of 3 s (reasoned).
- **Its tests.** `TestStatesLostOnTwoNodesAreFetchedFromAThirdThatLags`, `only_intact_state_lags`.
- **Limit.** If both logs were truncated beyond the end of the third, no disk has the entries between, and the shard stays down.

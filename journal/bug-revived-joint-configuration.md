# A restart revived the joint configuration of a finished voter swap

- **Found by** an independent test of consensus.
- **Symptom.** After a disk replacement, a crash and the loss of a region, the two intact regions never elected a leader.
- **Cause.** A new commit index alone was never stored. A restarted replica restored the configuration at its old commit index, which needs the replaced voter.
- **Fix.** The commit index is stored whenever it may cover a configuration change. Followers report how far a restart would keep their configuration. The swap is pending, for health, node removal and the deletion of the old replica, until a majority and every connected voter have stored its end. A voter that is down is not awaited, because it may itself need a swap.
- **Test.** `regression/consensus/restart_revives_joint_configuration.py` and `regression/history/restart_reverts_to_joint_configuration.py`; `TestFinishedSwapSurvivesPowerLossAndLossOfAnotherRegion` and `TestSwapIsPendingUntilEveryVoterHasStoredItsEnd` in `internal/storage/rafthost`.
- **Cost** (reasoned, not timed). A few more log writes per configuration change, and up to 0.5 s more until a swap is reported.

## The removed voter has the longest log

- **Found by** the simulation. All nodes lost power 0.1 s after a swap, and the leader's disk was then wiped.
- **Cause.** Only the removed voter had stored the commit of the swap's end, and one later entry. It could not campaign, and it rejected the other two, whose joint configuration needed its vote.
- **Fix.** A replica that is no voter adds a committed index and its term to such a rejection. A candidate that has that entry commits it, and so leaves the joint configuration.
- **Rejected** (reasoned): letting the removed voter campaign. etcd raft refuses that, and it would have to lead a group that it is not in.
- **Test.** `configuration_test.go` in `internal/storage/raftgroup`.
- **A mistake in that fix**, found by reading and shown by a unit test. It compared the term with the durable log, and Raft commits by index in
  a log that includes pending appends. So it could commit an entry that was replacing the reported one. It now waits until no append is pending.
  The commit that a voter without a state reports had the same flaw, and uses the same function.

# A restart revived the joint configuration of a finished voter swap

- **Found by** an independent test of consensus.
- **Symptom.** After a disk replacement, a crash and the loss of a region, the two intact regions never elected a leader.
- **Cause.** A new commit index alone was never stored. A restarted replica restored the configuration at its old commit index, which needs the replaced voter.
- **Fix.** The commit index is stored whenever it may cover a configuration change. Health and the removal of the old replica do not yet wait until every voter has stored it, so a crash during the swap's last step can still revive it.
- **Test.** `regression/consensus/restart_revives_joint_configuration.py` and `regression/history/restart_reverts_to_joint_configuration.py`.
- **Cost** (reasoned, not timed). A few more log writes per configuration change.

# `kivo bootstrap` was refused after a failed first attempt

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a timeout and a restart of the nodes, the command said that the cluster had been bootstrapped before.
- **Cause.** The marker against a second volume is written first, and the nodes kept their permission only in memory.
- **Fix.** A node records the request on its disk until that holds a volume. The marker is overridden only if every initial node has this record. Wiped disks have none.
- **Tests.** `regression/operator/bootstrap_refused_after_failed_attempt.py`; `TestWipedInitialMembersCreateNoSecondVolume` guards the refusal.
- **Cost.** None.

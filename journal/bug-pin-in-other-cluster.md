# `kivo owner pin` changed another cluster

- **Found by** an independent test of the operator's tools.
- **Symptom.** With a path in one cluster's mount and the configuration of another, the command pinned the other volume and exited with 0.
- **Cause.** It took the inode number from the mount, and ignored the mount's cluster ID.
- **Fix.** The two IDs must be equal.
- **Test.** `regression/operator/owner_pin_changes_other_cluster.py`.
- **Cost.** None.

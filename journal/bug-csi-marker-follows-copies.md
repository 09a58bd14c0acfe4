# The CSI driver's marker followed copies

- **Found by** an independent test of the connectors.
- **Symptom.** After `kivo sync` from a claim, `DeleteVolume` deleted a directory that it had not provisioned. After one into a claim, it refused that claim.
- **Cause.** The marker is an extended attribute, which was copied and removed like any other.
- **Fix.** `cp`, `sync` and `import` neither copy nor remove `trusted.kivo.csi.*`. The marker still names no inode, so another tool that root runs can copy it.
- **Test.** `regression/connectors/csi_marker_follows_copies.py`.
- **Cost** (reasoned, not timed). The driver refuses to delete a claim directory that these commands created from a backup.

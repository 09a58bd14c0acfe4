# The CSI driver kept a mount that a restore had left failing

- **Found by** an independent test of the clients, as a lead from reading. A script then confirmed it.
- **Symptom.** After a restore of the cluster, each `NodePublishVolume` succeeded, while the target path failed with `EIO` until it was unpublished.
- **Cause.** The driver replaced a mount only after `ENOTCONN`. The cluster refuses a session to a mount that has seen discarded changes, and that looks like an outage.
- **Rejected by reasoning.** Replacing a mount after any `EIO`: [a running container never gets the replacement](bug-csi-republish.md), so each partition would break all pods of its region.
- **Fix.** The daemon records the refusal, and reports it in `system.kivo.discarded`, for which it needs no session. The driver replaces such a mount.
  The status code alone does not identify the refusal, since another protocol version has the same.
- **A bug of that fix.** Another test restored a backup that lacked the volume. The driver unmounted it, and writes went to the node's disk.
  It now finds the volume first, and otherwise keeps the failing mount: `connectors/csi_restore_exposes_node_directory`.
- **Test.** `connectors/csi_publish_keeps_mount_after_restore`, also with `--kill`. Its control shows that a cut-off mount is kept. No kubelet was used.
- **Cost** (reasoned). One more FUSE request per probe. Running containers must still restart.

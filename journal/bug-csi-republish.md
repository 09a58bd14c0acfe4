# A running container never gets the replacement of a dead mount

- **Found by** an independent test of the connectors.
- **Symptom.** After a supervisor's death and a successful `NodePublishVolume`, a container with `HostToContainer` propagation kept getting `ENOTCONN`.
- **Cause.** The driver removed the dead mount first. The container's mount is a slave of that one, and receives only what is mounted on top of it.
- **Failed attempt.** The new mount covered the dead one, and so reached the container. It arrived with the host's flags, which
  [made a read-only volume writable](bug-csi-read-only-volume.md). After a `SIGTERM` it did not arrive at all, because the supervisor had left nothing to cover. The attempt was undone.
- **Fix.** The connection now outlives the supervisor, so no replacement is needed; see [CSI standby](csi-standby.md). A mount that
  is replaced all the same, as after a restore, still needs a restart of the container.
- **Tests.** `regression/connectors/csi_republish_does_not_reach_container.py` and `csi_read_only_volume_becomes_writable.py`. Both use `unshare` in place of a kubelet.

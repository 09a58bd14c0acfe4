# A read-only volume became writable after its mount was replaced

- **Found by** an independent test of the connectors.
- **Symptom.** A container had a read-only bind mount with `HostToContainer` propagation. After a supervisor's death and a new publish, it overwrote a saved file.
- **Cause.** [Another fix](bug-csi-republish.md) mounted on top of the dead mount. A propagated mount has the host's flags, and the driver cannot see those of a container's bind mount.
- **Fix.** That fix and `--cover-dead-mount` are removed. A container gets a mount only from its runtime, which applies the flags.
- **Test.** `regression/connectors/csi_read_only_volume_becomes_writable.py`.
- **Cost.** A running container gets `ENOTCONN` until it restarts, as in version 2.

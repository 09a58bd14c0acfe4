# A running container never got the replacement of a dead mount

- **Found by** an independent test of the connectors.
- **Symptom.** After a supervisor's death and a successful `NodePublishVolume`, a container with `HostToContainer` propagation kept getting `ENOTCONN`.
- **Cause.** The driver removed the dead mount first. The container's mount is a slave of that one, and receives only what is mounted on top of it.
- **Fix.** The new mount covers the dead one, and unpublishing removes the whole stack. A failed attempt therefore no longer exposes the node's own directory either.
- **Test.** `regression/connectors/csi_republish_does_not_reach_container.py`, with `unshare` in place of a kubelet.
- **Cost.** One dead mount stays per death, until the pod ends.

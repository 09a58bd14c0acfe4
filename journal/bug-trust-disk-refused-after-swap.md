# `kivo node trust-disk` was refused after a disk replacement

- **Found by** an independent test of the operator's procedures.
- **Symptom.** West's disk was replaced. Later europe was killed, west was lost, and east restarted. The command counted one voter, so nothing could resume the volume.
- **Cause.** It required a settled voter. Europe had replayed the finished swap from its log, and only a leader declares a swap settled.
- **Fix.** The command counts a voter whose configuration is not joint. A replica that had flushed its state before the restart already counted. Drains still need settled voters.
- **Test.** `trust_disk_refused_after_disk_replacement`.
- **Cost** (reasoned). None.

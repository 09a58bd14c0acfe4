# The map of a discarded history froze the cluster map

- **Found by** an independent test of the operator's procedures.
- **Symptom.** After `trust-disk` on an old copy and the abandoned node's return, every change of the map failed with a version conflict.
- **Cause.** Nodes adopted any map with a higher version before disk validation, so they were ahead of the control log.
- **Fix.** Maps and relayed positions are taken only from validated peers. An abandoned node replaces its map, and restarts if the version does not rise.
- **First attempt.** `kivo status --wait-healthy` then timed out: it compared nodes with the highest version of any earlier poll. It now uses the current poll.
- **Test.** `trust_disk_freezes_cluster_map`.
- **Cost** (reasoned). One restart of the abandoned node.

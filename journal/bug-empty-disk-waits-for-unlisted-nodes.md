# An empty disk waited for nodes that its cluster.yaml lacked

- **Found by** an independent test of the operator's procedures. Release 4f320e9 does not have the bug.
- **Symptom.** Two regions got new nodes, and their initial ones were drained. The third region's node kept its `cluster.yaml`, and its disk was replaced. It never rebuilt.
- **Cause.** An empty or old disk joins a history only if that has quorums without it. Only a node with replicas could show a quorum, and the disk could ask none.
- **Rejected** (reasoned). Adopting the drained node's map first: after a restore it may belong to a discarded history, and map versions only rise within a process.
  Trusting a drained node without evidence: a new generation invalidates the real disk, which the groups may still need.
- **Fix.** Heartbeats name the groups that their sender leads, and an answer relays those of trusted peers. As for the responder's own replicas,
  a leader counts only 3 s after the requester first asked. So any listed member can show every quorum.
- **Tests.** `empty_disk_waits_for_unlisted_nodes`, also with `--old-copy` and `--remove-west`, and `rebuild_source_test.go`.
- **Cost** (reasoned). A few bytes per led group in each node heartbeat. Such a disk waits 3 s before it rebuilds.

# A moved node could not announce its address

- **Found by** an independent test of the operator's procedures.
- **Symptom.** A node stayed cut off if the map had changed during its move, or if its new host had an empty disk.
- **Cause.** It proposed the successor of its own map, and no later map could reach it.
- **Fix.** A node without a current replica reads its peers' maps, and proposes the successor of those.
- **Test.** `moved_node_cannot_announce_address`, also with `--empty-disk`.
- **Cost** (reasoned). One call per second from such a node.

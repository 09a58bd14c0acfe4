# A restored node stored its removal from a discarded history

- **Found by** an independent test of the operator's procedures.
- **Symptom.** A node that was removed after the backup was restored while another region still ran. It then exited at every start, and passed the discarded map to its peers.
- **Cause.** A map that removes the node was the only one adopted without disk validation.
- **Fix.** The node still exits, but no longer adopts that map. It starts normally once the peer has been restored or stopped.
- **Test.** `restored_node_adopts_discarded_removal`.
- **Cost** (reasoned). A removed node has to reach a peer at each start to learn of its removal.

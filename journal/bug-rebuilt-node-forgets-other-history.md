# A rebuilt node accepted a discarded history after its restart

- **Found by** an independent test of the fixes of restores.
- **Symptom.** Two regions were restored, and the third was wiped, rebuilt and restarted. Nodes that were added after the backup started while one restored node was down.
  The other discarded its replicas, and saves since the restore were lost.
- **Cause.** A new generation conflicts with no peer, so it marks the peers outside the history that it joins. The marks were only in memory.
- **Fix.** They are part of the stored witness record. A record without the field marks nothing.
- **Test.** `wiped_node_accepts_discarded_history`.
- **Cost** (reasoned). One write for each peer that is marked or admitted.
- **Remains** (reasoned, not reproduced). A peer that the node does not know at its rebuild gets no mark, and a crash right after the new generation's write loses the marks.

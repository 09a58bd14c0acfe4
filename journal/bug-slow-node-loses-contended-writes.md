# The failover from a slow node loses unsaved writes of contended files (open)

- **Found by** an independent test of the core. Version 2 has it too.
- **Symptom.** A mount's node gets 650 ms of delay while another mount changes a file that the first is writing. The first gets `EIO` from `write` and `fsync`, in 4 of 4 runs. No saved data is lost.
- **Cause** (inferred; writes that need no chunk survive). A shard leaves its replica 0.4 s before the lease ends, but uploads stay on a node whose probes take under 1.5 s.
  The commit waits for them, arrives after the [expiry](bug-failover-loses-contended-writes.md), and is fenced.
- **Test.** `leases/slow_node_loses_contended_writes`, expected to fail.

Three attempts failed on a loaded machine, and none was committed. Why their remaining runs failed was not determined.

| Attempt | Runs that lost writes |
|---|---|
| Uploads leave the node when a shard with write leases does | 4 of 8 |
| They leave as soon as that shard has found a better replica | 2 of 6 |
| A probe times out after 0.6 s | 1 of 7 |

The last one makes the loss rarer. But a timeout cancels every transfer to its node, and the effect of a shorter one under overload or packet loss was not measured.

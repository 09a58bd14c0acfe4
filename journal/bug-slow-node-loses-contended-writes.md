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

## A second upload through another region

[The patch](bug-slow-node-loses-contended-writes.patch), for `6f92c52`, also sends an upload through another region once a probe of the local node has taken 0.3 s. It cancels nothing.
In virtual time, the first upload after the fault then takes under 1 s and later ones under 0.3 s; through the slow node they cross its links four times, for 2.6 s.
The script still lost writes in 7 of 12 runs, against 3 of 3 without the patch, at load averages of 240 to 650 on 32 cores. With `--inline` it passed 3 of 3. The patch was not applied.

In one failed run, the slow node gave up its leaderships about 2.6 s after the fault, and west led 1.25 s later. The mount's lease had expired in between.
So the commits themselves probably wait for the slow leader, and faster uploads are not enough. That is inferred from the log.

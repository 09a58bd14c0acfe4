# Discovery addresses

**Problem.** A new mount or an empty disk knows only `cluster.yaml`. Once its nodes are all down or removed, nothing that it knows answers
([earlier attempt](bug-runbook-leaves-one-listed-node.md)). The missing invariant: the configuration has an address that outlives every
node.

**Decision.** The optional key `discovery` has one address per region. At its start a process asks them for their nodes, and appends the
unknown ones to its in-memory `added_nodes`. So discovery has the effect of the runbook's copy of the file, and adds no rule to disk
validation. The peer must present a node certificate of this cluster, and checks the fingerprint and the history as for any call.

The options were compared by reading the code; none was timed.

| Option | Why not |
|---|---|
| Adopt the responder's cluster map | It may belong to a history that `trust-disk` has discarded. Only disk validation may choose a map. |
| Add the discovered nodes to the mesh only | Disk validation asks and counts only the nodes of its own map, so the empty disk would still wait. |
| Extend the version 1 map of a running node | The node stores that map, and `isMapDiscarded` compares maps of equal version. |
| Block the start until discovery responds | The nodes of a stopped cluster would wait for each other, and a broken name would block a valid static list. |
| Use the discovery address as each node's second address | A load balancer picks another node than the handshake expects. |
| Use the first response | One node with an outdated map would hide the others. Two responses are merged. |

**A failure at the start.** A client repeats discovery every 5 s until its first session opens. A node that still has map version 1 repeats
it every 15 s. If it then finds further nodes and receives no map for another 15 s, it exits, and its service manager restarts it with them.

**Cost.** Without the key, none. With it, each start of a process waits for a TLS connection and a call to the second-nearest region, at
most 5 s.

**Remains.** A node whose stored map is above version 1 and lists no running node uses neither discovery nor `added_nodes`, and must be
wiped. A running mount does not repeat discovery.

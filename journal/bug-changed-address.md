# A changed address was reverted, and stopped a rolling restart

- **Found by** an independent test of the operator's tools.
- **Symptom.** `kivo node add` wrote an added node's old address back into every `cluster.yaml`. During the documented change, the volume was degraded in either order of restarts.
- **Cause.** The cluster map kept a node's first address, and a process dialed only the address that it had read at its start.
- **Fix.** A node announces a new address in the map. A process dials the map's address if its file's fails. `node add` keeps the addresses of the file.
- **Failed attempt.** Announcing only if the map differed did nothing on a cluster whose map had never changed, since each process derives version 1 from its own file. The data directory now records its first address.
- **Tests.** `regression/operator/node_add_reverts_changed_address.py`, `regression/operator/address_change_stops_rolling_restart.py`.
- **Cost** (reasoned, not timed). While the two addresses differ, a silent one delays each connection by 2.5 s.

# `trust-disk` was refused with several nodes per region

- **Found by** an independent test of the operator's procedures.
- **Symptom.** Each of two waiting nodes refused the command, because the other's shards would lack a voter.
- **Cause.** A waiting node runs no replicas, so it reported no voters.
- **Fix.** It reports its stored replicas as unconfirmed, and those count.
- **Test.** `trust_disk_refused_with_two_nodes_per_region`.
- **Cost.** None.

# A slow replica kept its region lease and delayed the other regions

- **Found by** the `slow-hub` fault of `kivo verify`.
- **Symptom.** With the hub's node delayed, the leaderships moved within 1 s, but calls of the other regions on busy files waited 31 to 36 s, until the fault ended.
- **Cause** (inferred from the effect of the fix). A replica keeps its lease while a commit takes less than the term. Every change of a key that it held then waited for its slow commits, and requests on busy keys queued.
- **Fix.** A replica without a fast quorum, while another has one, stops serving and releases its lease, like one whose group has moved away.
- **Tests.** `TestOnlyTheSlowReplicaStopsServingUntilItRecovers`, `TestSlowReplicasKeepServingWithoutAFastQuorum`, `TestSlowReplicaDelaysNeitherItsOwnRegionNorAnother`.
  `kivo verify --workers 2 --duration 100s --faults slow-hub --seed 5` passes, with a longest stall of 8.5 s (one run). With 600 ms of delay on the hub's node, the median append of the other regions fell from 2.5 to 0.2 s (one run each).
- **Cost** (reasoned). The mounts of that region pay a trip to another region for each miss, until up to 10 s after the fault.

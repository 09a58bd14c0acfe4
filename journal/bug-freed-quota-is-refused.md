# Space that another shard had freed was refused

- **Found by** an independent test of the operator's tools.
- **Symptom.** An empty tenant of 1 GiB refused 1,010 MiB, 5 s after another shard had freed 20 MiB.
- **Cause.** A shard refused by its stored maximum, which the coordinator corrects only for differences above 1/32 of the unused quota.
- **Fix.** A shard refuses only by a maximum that was computed after the request. The operation is blocked, which is a demand. Its next entry names the index at which
  it was first blocked, and the settings name the row that the coordinator had read. A shard that exceeds the whole limit by itself still refuses at once.
  A batch is blocked whole if its first operation is, since its client's repetition would be a new request.
- **Rejected.** Correcting every maximum at each deletion costs an entry in every shard, and still leaves 250 ms of false refusals.
- **Tests.** `operator/freed_quota_is_refused`, `TestSpaceOfAnotherShardIsUsableAtOnce`.
- **Cost.** Such a refusal waits for a round of the coordinator (every 250 ms) and two more commits, and for a leader of the control log.

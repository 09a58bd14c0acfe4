# Large appends exceeded a quota several times over

- **Found by** an independent test of the operator's tools.
- **Symptom.** One thread appended 2 MiB to each of 60 open files: 120 MiB under a limit of 16 MiB.
- **Cause.** The mount admits an append that the kernel splits before its first part returns. It compared the size with the committed usage, and recorded nothing.
- **Fix.** Every admission holds what it admits: a part of the allowance, or else a reservation that the shard checks and charges. On a nearly full volume it is
  always a reservation, because that write waits for its commit, where the quota could refuse it after its first part.
- **Rejected.** Counting the admissions in the client leaves each mount up to 4 MiB per appender, above an allowance of 1 MiB.
- **Tests.** `operator/large_appends_exceed_quota`, which now allows one allowance instead of 16 MiB, and `TestLargeAppendsOfManyClientsStopAtLimit`.
- **Cost.** Such an append beyond the allowance takes one commit instead of a read of every shard, and its descriptor one more log entry at the release.

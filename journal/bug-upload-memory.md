# A surge of uploads exceeds a node's memory

- **Found by** an independent test of the system's limits.
- **Symptom.** 300 mounts saved 28 MiB each, and their node reached 3,085 to 3,373 MiB where 2,176 are stated.
- **Cause.** Each stream read a whole batch, and only then waited for the upload budget. Sixteen budgets may wait, and the garbage collector doubles what is live.
- **Invariant.** Every received byte of an upload counts toward a budget before it is read.
- **Fix.** The transport reads a frame's header, and lets the receiver acquire that size from a budget of the stream's size class. After a refusal it keeps only the batch's headers,
  so that each chunk gets its error and the stream lives on.
- **A hazard of the fix.** A stopped or cut-off sender now holds memory that others need, and 32 of them would block all large uploads for 10 s.
  So a sender that delivers nothing of an admitted batch for 1 to 2 s loses its connection, if others wait.
- **Rejected by reasoning.** A shorter queue refuses more chunks, which their senders then send across regions. Credits need a round trip, and mounts of version 4 would ignore them.
- **Tests.** `TestReceivedUploadsCountTowardsABudget`, `TestRefusedBatchKeepsItsStream` and `TestStalledSenderLosesItsMemoryToOthers`. The original script,
  `stress/upload_surge_exceeds_node_memory`, needs 30 GB. Its node reached 2,336 MiB before the fix and 1,042 MiB with it (one run each, load average 300).
  With `--cap`, which sets `RLIMIT_DATA` to the stated size, the node died before the fix, and reached 1,064 MiB with it. A control group's limit was not tried.
- **Not covered.** The waiting bytes are in the kernel's socket buffers, which `tcp_mem` bounds and a container's limit includes. The batches that other nodes forward are bounded
  only by their streams, at about 41 MiB for each peer.
- **Cost.** A timer and a semaphore for each received batch; not timed.

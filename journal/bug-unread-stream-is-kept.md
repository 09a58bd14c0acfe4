# A client that did not read kept its stream

- **Found by** an independent review of changed tests.
- **Symptom.** A client with 4,096 unread large reads kept its stream, its requests and its lease records after its session had expired.
- **Cause.** Only an overflow of the send queue ended such a stream. Since large reads [wait for room](bug-concurrent-reads-overflow-queues.md), they overflow nothing.
- **Fix.** A stream also ends when large reads wait and it has accepted no batch for a lease term. That time is counted in checks, so a pause of the node ends no stream.
- **Test.** `TestClientThatDoesNotReadLosesItsStreamAndLeases`, restored unchanged. Its variant with small reads remains, as `TestClientThatOverflowsItsSendQueueLosesItsStreamAndLeases`.
- **Cost** (reasoned). Two timer wake-ups per second and stream. A client with 8 MiB queued that receives less than 1 MiB in 3 s reconnects and revalidates its cache.

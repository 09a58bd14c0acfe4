# Concurrent reads overflowed the queues between a client and its node

- **Found by** an independent stress test.
- **Symptom.** Of 1,000 concurrent listings on one mount, almost none returned. The node ended the stream hundreds of times.
- **Cause.** The node executed every read whatever its send queue held, and ended the stream at 32 MiB. The client then resent everything.
  The client also failed a read with `EIO` when 65,536 requests were unanswered.
- **Fix.** A read whose response can be large waits, in order, while 8 MiB of responses are unsent. The client's reads wait from 8,192 on.
- **Tests.** `regression/stress/concurrent_listings_livelock_mount.py`; `TestListingWaitsForRoomOnItsStream`, `TestExcessCallsWaitInsteadOfFailing`.
  `TestClientThatDoesNotReadLosesItsStreamAndLeases` now overflows the queue with lookups of a long symbolic link, since extended attributes no longer can. Its assertions are unchanged.
- **Cost** (reasoned). A throttled client gets about 8 MiB of such responses per shard and tick of 50 ms.
- **Open.** Several hundred reads of file data once took over 30 s on real links. That was not reproduced, and this fix does not concern chunks.
  In one run on a dev cluster, 500 concurrent reads of 512 KiB from another region each took at most 0.8 s. Its links have neither loss nor a bandwidth limit.

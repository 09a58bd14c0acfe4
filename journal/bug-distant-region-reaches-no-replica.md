# The mounts of a distant region reached no replica

- **Found by** a measurement of each region's calls under delays, slow syncs and packet loss.
- **Symptom.** With 1.2 s of delay on a region's links, its mounts finished no change until the fault ended. Their sessions lived, so their locks blocked the other regions for as long.
- **Cause.** A [slow replica stops serving](bug-slow-replica-keeps-lease.md), so its mounts need a new stream to another region. That takes three round trips,
  and the router, the dialer and the server each allowed 5 s in all, which a session allows for one. The router also took any node that was over 1.6 s away for failed between two replies.
- **Fix.** Each round trip of a new metadata stream gets 5 s, and a node's silence is counted beyond its last round trip.
- **Incomplete attempt.** With only the client's limits changed, delays of 2 s and more still hung, on the server's limit.
- **Tests.** `regression/consensus/distant_region_reaches_no_replica.py`, `TestDistantRegionReachesAnotherReplicaWhileItsSessionLives`, `TestShardDoesNotAlternateBetweenDistantNodes`.
- **Cost** (reasoned). A stream that never replies is replaced after up to 15 s instead of 5 s. No shard waits for it, because the other replicas are probed at the same time.

Such a region's calls remain slow, because each step is a round trip. These are the longest of one minute, including the move, through the Go API in virtual time (one run each):

| Delay in each direction | `mkdir` | Save of a new 300 KB file | Append in another region |
|---|---|---|---|
| 0.75 s | 6 s | 12 s | 1.6 s |
| 1.2 s | 8 s | 21 s | 2.5 s |
| 2 s | 18 s | 43 s | 3.2 s |

## A save still takes over 30 s (open)

`consensus/distant_region_saves_over_30_seconds` is expected to fail. Its round trip of 4 s exceeds the lease term, so each lease has expired when it arrives.
Two attempts failed, and neither was committed. These are three consecutive saves through a mount, in one run each:

| Build | `open` | `write` | `close` | Why it is rejected |
|---|---|---|---|---|
| Unchanged | 22-25 s | 12 s | 8 s | |
| A write keeps a lease that expired during its registration | 22-25 s | 8 s | 8 s | It is still too slow, and fails `TestPinUsesNoLeaseThatExpiredDuringTheCommitOfItsFence`. |
| A lease term of 6 s | 8-14 s | 0-8 s | 8 s | The first save still took 30.4 s. By reasoning, it doubles each wait for a silent holder, and breaks the 3 s of promise 4. |

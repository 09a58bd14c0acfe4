# A region's return stalled saves

**Problem.** When the killed hub returned under load, saves [stalled twice](failover-routing.md#the-hubs-loss-and-return-on-one-machine), for up to 3 s:
east's at the restart, and east's and europe's at the failback. A return is voluntary, so it should cost no call more than a few round trips.

**Method.** `scripts/peak.py --scenario hub-loss` on 32 cores of an AMD EPYC virtual machine that ran nothing else, and the publisher mix in virtual time, where
only protocol waits remain. Each figure is one run. Triples are the highest save p99 of any second, in ms for east / west / europe.

In virtual time, with no other fault, no save of the return took over 330 ms. So each stall needed CPU time, real connections or a second fault.

## The restart

| Before the changes, with creates of two trips | While down | Restart |
|---|---|---|
| 126 mounts, 8,250 requests/s | 360 / 197 / 197 | 864 / 313 / 330 |
| 336 API clients, 13,500/s | 362 / 228 / 208 | 831 / 297 / 301 |
| 336 API clients, 8,250/s; the restarted node shares one core with the proxy | 336 / 185 / 184 | **5,702** / 285 / 281, for as long as the run lasted |

The last row is what a driver gets that runs `kivo dev fault start` after it has pinned the proxy, because the proxy's process starts the node. The earlier
driver was not kept, so whether it did that is unknown. The row stands for any node that is still busy catching up: the router left its shards with west, and the chunk client did not.

A log of slow uploads showed the rest. The client used the store from its first answered probe. The upload then waited 150 to 180 ms for the node to reach the control log,
failed after 345 ms because a handshake replaced the link to europe, and started again in west. Others waited 240 ms for new connections.

| Option | Result |
|---|---|
| Stay remote until the store has finished its repair | Not built: after a long outage that takes hours, and doubles the traffic between regions meanwhile. |
| Count each small chunk as 64 KiB against `repair_rate`, so that repair takes less CPU time | Not built: it would slow the rebuild of small files sixfold. |
| **A probation: the local store is used last until it has answered every probe within 100 ms for 1 s** | Built. With 120 ms of delay on the restarted node, the slowest upload fell from 1,070 ms to under 130, in virtual time. |
| **A store refuses, in its first 2 s, the uploads that it cannot acknowledge** | Built, for clients that never saw the outage. With 1 s until the control log answers, from 1,090 ms to under 400. |

With both, on a busy host and with 72 API clients, the slowest save of a restart fell from 770 to 438 ms, although the node now had one core. At 6,600 requests/s, which saturated
that core, it was 766 ms.

One trip remains in all regions: while a store refills, a save stores its chunk before it commits, because recovery might lack the refusals to roll it back.

## The failback

It did not stall in the runs above, which killed no mount. The earlier figures had a signature: east and europe waited, and west, the acting owner, did not.

A failback is one loss and one transfer of the shard's *default* subtree. West recalls every sublease and write lease that it no longer covers, and every request of the shard,
whoever owns its keys, waits for that. So a single client of west that has been dead for under 3 s stalls the whole shard. At the peak, with `--churn 3m`, two failbacks in three would meet
one (computed). In virtual time, a kill 1.2 s before the failback gave saves of 1,297 ms in east and 1,392 in europe. That the earlier stalls were this one is inferred.

| Option | Result |
|---|---|
| The acting owner stops subleasing and recalls first, as the return of a retention does | Not built: its clients would have no cache for up to 3 s, and write leases have no such drain. |
| Only the returning subtrees wait | Not built: a handoff that follows changes which those are, and they include every shared directory anyway. |
| The acting owner pings every client before it agrees | Not built: one more message per client and shard. It would also find a host that has crashed within the last 1.4 s. |
| **The acting owner reports that it has an unresponsive client, and the failback waits for a report without one** | Built: one field of `Progress`, which apply ignores. The test's saves stay below 600 ms. |

The failback also waits while the returned replica lags by over 250 ms, since it would have to confirm every write of its subtrees. That rule's gain was not measured.
Both end 30 s after the join, so that failures cannot prevent a failback.

**Still open.** A host that crashes silently less than 1.4 s before the failback is not yet known to be unresponsive, and stalls the shard as before.
A handoff by the ownership policy has no such rule. It waits only for a dead client that caches something in its own subtree.

**Wrong guess.** For about 11 s after a failback, some of east's saves take two trips, until it has reclaimed the right to add names to each directory.
Not counting east's own clients at west's replica as foreign users of that right changed nothing, and was dropped.

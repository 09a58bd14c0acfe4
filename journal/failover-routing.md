# When a shard leaves its replica, and where it goes

## Problem

The router judged a node by the time since its last frame, and was wrong in both directions.

- On virtual machines, one node of the hub got 1.5 s of added delay. Its late frames counted as signs of life, so mounts stayed until
  their write leases had expired, and seven `fsync` or `close` calls failed with `EIO`.
- A pause of 1.5 s moved nearly every shard, although the node kept its leases. Each move voids the shard's cache, and so does the return.
- All mounts of a lost region went to the nearest survivor, however overloaded it was.

## Method

A temporary test in virtual time: 16 clients of one region, 8 shards, 2,000 cached files, and 18 Zipf-skewed `stat` calls and 2 saves per client and
second. Without a fault that is about 650 requests and 330 misses in 10 s. Each figure is one run, on a busy host. Virtual time has no CPU cost, so overload was
modelled as a queue with a fixed rate in each survivor. In the *request queue*, heartbeats bypass it as in a node, a listing costs 3 and a revalidated
fact 1/32; those weights are guesses. In the *packet queue*, everything that clients send waits, renewals included. No real cluster was measured.

## The end of the lease decides

| Option | Result |
|---|---|
| Wait a whole lease term of silence | Not built. The move is what commits buffered changes before another mount is granted the file. |
| Ask another replica whether the region still renews | Not built. It adds a round trip, and says nothing about the client's own link. |
| **Move 0.4 s before the lease ends with write leases, and 0.4 to 0.8 s after it without** | Built. Refusals no longer move a shard, because a serving replica refuses only under overload. |

| Fault | Moves | Misses | Requests | Slowest save, s |
|---|---|---|---|---|
| Three pauses of 1.5 s in 30 s | 672 → 4 | 5,251 → 995 | 8,245 → 1,990 | 1.6 → 1.6 |
| The same with 1.9 s | 768 → 208 | 5,883 → 2,333 | 9,224 → 3,903 | 2.1 → 2.1 |
| The same with 2.3 s | 768 → 704 | 5,940 → 5,598 | 9,329 → 8,793 | 2.4 → 2.4 |
| The hub's node sends 1.5 s late, for 20 s | 208 → 128 | 2,901 → 1,735 | 4,356 → 2,823 | 8.1 → 4.9 |
| West's node is silent for 15 s | 128 → 128 | 1,433 → 1,582 | 2,328 → 2,503 | 3.1 → 3.2 |

The cost is in the last row: cached facts now expire before the move, so the slowest `stat` rose from 0.2 to 0.8 s.

**Failures.** The first version counted a lease of length 0 from its heartbeat, so a stalled replica that kept answering was never left. An existing test caught that.
It also applied the rule to remote replicas. With a packet queue of 200/s, shards then went back and forth between the two survivors: 768 moves
in 30 s, against 168 before. A remote replica that keeps sending and reports no stall now gets 5 s per heartbeat.

## Spillover to the second survivor

Sending every second session to the farther survivor at once raised their saves from 140 to 220 ms with the hub dead, and the goal there is 182 ms.
So they go only when all responses of the nearer one have been late for 2 s. Late heartbeats were the first signal, but they do not wait behind requests.

| Request queue; the hub dies at 0 s | Moves in 40 s | Misses | Requests | Save p99 in each 10 s, s |
|---|---|---|---|---|
| 350/s, no spillover | 128 | 4,332 | 6,973 | 5.2, 5.1, 4.1, 0.15 |
| 350/s, **after 2 s** | 224 | 3,785 | 6,064 | 4.9, 1.0, 0.23, 0.31 |
| 350/s, after 5 s | 192 | 4,051 | 6,473 | 5.2, 4.5, 0.23, 0.23 |
| 200/s, no spillover | 128 | 5,585 | 7,769 | 9.2, 14, 21, 26 |
| 200/s, **after 2 s** | 200 | 5,116 | 8,035 | 9.2, 9.7, 8.1, 0.27 |
| 200/s, after 5 s | 192 | 5,341 | 8,272 | 9.5, 15, 18, 6.2 |

Without a queue nothing spills over. After a passing overload, half of the mounts pay 80 ms more per save for 30 to 60 s. At 120/s neither design recovered in 40 s.
With a packet queue of 150/s, sessions expired with spillover and did not with the old router, probably because no survivor was left idle to take the renewals.

Mounts return over 1.0 to 2.4 s instead of 1.0 to 1.4 s, and not to a node whose heartbeats take 0.6 s. The 15 s after a restart had 1,859 misses, against 2,019.
A longer spread would outlast the failback after 5 s, which recalls the remote subleases.

## Not built: resuming the cache from a log index

A move still costs these 16 clients about 1,200 misses and 60,000 revalidated facts. Sending only the changed keys would not remove that. The new replica must
also know what the client caches in order to recall it, and its region must hold those keys, which it does only after the takeover. Constant work needs
subleases on whole directories, with a bounded history of changed keys per directory.

**Wrong guess:** that the overload lasted because slow misses start no revalidation. A version in which each slow miss paid for 32 facts made it worse:
at 200/s without spillover, the p99 of the fourth period rose from 26 to 30 s, and with spillover from 0.3 to 4.8 and 8.7 s. It was dropped.

## The hub's loss and return on one machine

`c30e514` on 32 cores that ran nothing else, 11 of them for the nodes. East was killed 10 s into the measurement, and started 25 s later. Each row is one run,
and gives the highest save p99 of any second, in ms for east / west / europe. None had a failed call or a wrong answer.

| Load of the publisher mix | Loss | While down | Restart | Failback, 5 to 20 s later |
|---|---|---|---|---|
| 84 mounts, 5,500/s, 5,000 cached files and 5 locks each | 3,359 / 1,270 / 1,450 | 479 / 210 / 220 | 893 / 297 / 295 | 532 / 295 / 330 |
| 336 API clients, 8,250/s, the same | 3,490 / 1,155 / 1,139 | 358 / 187 / 185 | 3,277 / 610 / 659 | 1,655 / 315 / 1,671 |
| The same without cached files and locks | 3,490 / 1,130 / 1,098 | 1,081 / 200 / 202 | 1,032 / 311 / 324 | 1,597 / 240 / 1,360 |
| 336 API clients, 13,500/s, with them | 3,539 / 1,188 / 1,163 | 360 / 206 / 212 | 1,565 / 569 / 659 | 2,769 / 496 / 2,834 |

At this size the loss takes as long with cached files as without, and the return seemed to grow with the load. Its two stalls are traced in [a region's return](region-return.md).

# A slow replica holds nobody, and a backlog moves no leadership

## Problem

After a power loss of all nodes at the peak, one replica of the busiest shard stayed 5,000 entries behind for minutes and kept its region's mounts.
The shard's leadership moved four times in 39 s without a fault.

The runs below use the load of `scripts/hot-shard.sh`, with two more disturbances: all regions are killed for 2 s, or west's node is stopped for most of every 80 ms.
They are single runs on a shared machine.

## Causes and decisions

**The shard ran at the speed of its slowest replica, by design.** Peers shrink their windows while a replica is 0.75 s behind, so that it keeps its lease.
Its own window shrinks from 0.4 s. So its lag settles at about a second, where it neither expires nor gets a share for its own clients.
With west running for 12% of the time, the shard completed 2,100 of 2,970 requests per second, and west's locked updates took 13 s.

| Option | Verdict |
|---|---|
| Clients leave any slow replica | An overload would follow them, and the replica would still hold every write of what it leases. Not built. |
| Peers stop waiting, and its lease expires | Each expiry stops the writes of its keys for 3 s, also when all replicas are saturated. Not built. |
| The replica stops serving if both peers have spare capacity | Chosen. It reuses the drain of a replica with slow commits, so no rule of the leases changes. |

A peer has spare capacity if it keeps up and its mutex is idle for a third of the time. Calls are about 40% of its work, so it can then take a second region's clients.

With the same load, west stopped serving 5 s after the onset. The shard then completed all 2,970 requests per second, and west's locked updates took 0.2 s. West served again
6 s after the end. That build also had other changes, such as lock markers, and the first run was on shared cores.

With all replicas saturated by three times the peak for 15 s, none stopped serving, no lease expired and no leadership moved.

Two first versions were wrong. The lower of the last two finished measurements of the lag let a replica return when it was 60,000 entries behind, because a measurement
finishes only when its entry applies. And a replica that applied nothing stopped serving too, although it cannot release its lease.

**A leader that was 2 s behind gave the leadership away, and got it back 3 s after it had caught up.** That happened once in two restarts of all regions, while the hub applied
its log again. No commit waits for the leader's apply, and each change of leader resends every pending proposal. Now a leader that makes progress stays for 15 s.

**After a restart, the wait for the old region leases began only after the replay,** because each replayed renewal restarted its timer. A renewal that was in the log
before the start had been sent before it, so its timer now runs from the start. The expiry came 8.1 s after the start, and now comes after 5.0 s.

**A replica's cost per entry grew with its own clients' backlog.** The expiry of a region lease freezes its delegated directories until each enrolled session has
withdrawn, and requests for locks wait meanwhile. Every entry other than a change of the namespace repeated all of them, with two reads of the store each. After a restart of all regions
that took 3.5 of the 14.8 s of the replicas' workers, and 1.8 s of 8 in west alone. The requests now wait by scope. That this also slowed the replica at the peak is inferred.

**The replay was long, and the first region to join then owned everything.** A node flushed its state after 100,000 entries of all groups, so a busy shard applied
70,000 entries again in 4 s. It now also flushes after 30,000 of one group, and the expiry comes 4.0 s after the start. The cost of the more frequent flushes was not measured.
Regions that join within 2 s of each other now fail back at once, instead of after 5 s, or 30 s in a backlog. That change was not timed alone.

| All regions are killed for 2 s | Load | Requests per second afterwards | Recovery |
|---|---|---|---|
| Before | 4,950 | 1,990, and falling | none in 19 s |
| With the timers of the leases | 4,950 | 2,780, and falling | none in 19 s |
| With all of this, and [lock markers](lock-markers.md) and [their failback](lock-failback.md) | 3,450 | 3,700 to 5,700 from 5 s after the start | 17 s |

The last row has a lower load, because other work on the machine had doubled the time of apply. So the rows do not compare, and none meets the goal of 10 s.
In the last one the backlog falls steadily, at the rate that the shard's spare capacity allows.

With the same build and load, the hub was cut off for 14 s. Europe's medians stayed below 0.6 s after its return, and all regions had recovered 6 s later.

## Tests

`slow_replica_test.go`, `TestEntriesVisitNoLockRequestOfABlockedScope`, `TestOnlySlowReplicaReleasesItsLeaseUnderOverload`, `TestSlowReplicasKeepTheirLeasesUnderOverload`,
`TestBusyGroupIsFlushedBeforeItsReplayGetsLong`, `TestLeaderKeepsItsLeadershipWhileItWorksOffABacklog` and `TestLeasesRunOutWhileRestartedReplicasApplyTheirLogs`.

## Cost and what remains

- While a replica does not serve, its region's clients pay a round trip to the nearest region, and its node is not ready.
- A replica that is slow while a peer is saturated or down still slows the shard.
- After a power loss no shard serves writes for about 4 s, and the backlog of that time needs spare capacity.
- A client host that gets no CPU time for seconds still loses its write leases or its session. By reading, a renewal waits for no shard and shares no connection with data.

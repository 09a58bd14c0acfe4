# Work in progress goes first

**Problem.** When one shard is offered more than it can serve, the backlog is in the driver's inbox, 1,000 to 11,000 calls deep, while the window is mostly open.
That queue served a client's calls in order. A locked update needs three calls, so it waited three times, twice while it held its lock and lease. Their timers then
added log entries: 1.87 per request in a surge, against 1.38 before it.

**Decision.** Lookups have their own queue, which gets one turn after 8 other calls. A lookup begins most requests and holds nothing, so the backlog waits where no timer
runs. No order is lost: a lookup is concurrent with every other unanswered call of its client.

| 1,008 clients on one shard, twice the peak for 10 s, 12 cores, one run each, on version 4 | Entries per request | Recovery, s |
|---|---|---|
| One queue | 1.87 | 10 |
| Lookups last | 1.40 | 7 |

**Not chosen.** A limit on the age of a queued call would only shed it, and its client would send it again. Strict priority would starve lookups behind clients whose names are cached.

**Test.** `TestQueuedLookupsYieldToOtherCallsWithoutStarving`.

## Late confirmations

**Problem.** A client confirms an upload before its Write is answered if that takes 5 ms longer than the chunks. It chains that confirmation to the Write, and a chained one could not travel
in another request's entry. So in a backlog nearly every upload cost one more entry, up to 1,900 per second.

**Decision.** The replica keeps a chained confirmation until the Write has applied there. Apply takes only the errno and the inode from a predecessor, so the confirmation is then
an ordinary one, and shares an entry. Readers in all regions still learn at once that the upload is irrevocable. This needs no new client.

**Not chosen.** A delay of 500 ms in the client gave 1.73 entries per request instead of 1.87. It only moves the threshold, and makes readers wait.

**Cost.** If the Write has not applied when its confirmation arrives, another client's change of that file can wait one commit longer.

**Test.** `TestConfirmationOfADelayedWriteNeedsNoEntryOfItsOwn`: 20 delayed uploads add 1 entry, not 20.

## Resends

**Problem.** On 34 machines, a replica that was behind refused up to 4,200 requests per second. Each client sent all its refused requests again within 1.6 s, so that work grew with the backlog.

**Decision.** A resend holds the oldest 32 requests, plus one for each answer since the last. If none of them is refused, the next tick sends four times as many. New operations wait behind the rest.

**Cost.** After a refusal without any answer, 5,000 waiting requests take four ticks of 200 ms instead of one.

**Test.** `TestResendsDoNotGrowWithTheBacklog`.

## New locks

**Problem.** Lookups yield only where the inbox is the bottleneck, which in a surge was at the leader. At the followers the window was: their inbox delay was 70 ms, and writes took 0.85 to 1.0 s.
A lease for a lock needs no entry, so all were granted at once, and their writes waited for admission while they held locks and leases.

**Decision.** A request for such a lease waits while more than one call of its own client awaits admission. One is started whenever an admission leaves at most one, and after 8 admissions in any case.
A client with no waiting call gets twice as many at each tick. Other clients are not affected.

| Simulated replicas that apply 1,000 entries/s; 2,000 locked updates/s for 6 s; virtual time | Longest hold of a lock | Last update ends after |
|---|---|---|
| Before | 6.1 s | 12.1 s |
| After | 0.87 s | 12.1 s |

One pair of runs of the hot shard had 0 expired write leases against 52, and 1.0 entries per request against 1.6. The host took much of the second run's time, so that proves no gain.

**Not chosen.** These were reasoned, not built.

- Deferring lookups instead would slow down local reads, and miss files whose names are cached.
- One lease per admitted call of any kind: each create then adds one more lock in progress, until all are.
- One queue for all clients would make an idle client's lock wait for another's bulk writes.

**Cost.** After a backlog, a client's last 1,000 waiting locks take up to 10 ticks of 50 ms.

**Tests.** `TestLocksWaitWhileTheirClientsWritesAwaitAdmission` and `TestLocksAreNotHeldLongerInABacklog`.

## What a long surge still does

The goal was over 90% of the highest rate during a minute at twice the capacity, and recovery within 30 s. **It is missed.** These are single runs of the hot shard's load at four times its rate, with nodes and
clients on 12 cores of a busy virtual machine. Apply took about twice as long as when that machine was quiet, so compare only the entries per request. The later builds include other changes.

| Build | Surge | Offered per second | Completed: mean; best 5 s | Entries per request | Lock operations per second | Recovery |
|---|---|---|---|---|---|---|
| `40fb06e0` | 25 s | 19,800 | 5,600; 7,500 | 2.22 | 3,900 to 7,800 | no verdict: slow before the surge |
| With lookups last and shared confirmations | 25 s | 19,700 | 7,300; 10,800 | 1.28 | 180 to 6,100 | not in 20 s |
| `9ba08a58`, with lock markers and deferred locks | 60 s | 19,800 | 7,100; 11,400 | 1.14 | 70 to 590, once 4,000 | not in 35 s |
| `1f12b57c`, at 70% of the rates | 60 s | 13,800 | 8,100; 11,100 | 1.13 | 80 to 740, once 1,800 | not in 35 s; 2,800 of 64,000 requests were left after 40 s |

No request failed, and at most 23 per second were shed in the last two runs. In the third, a follower's profile was flat after 45 s of surge, and showed no scan of a queue. What stands in the way:

- **Both sides were out of cores.** The nodes used 6 of their 7 beside the proxy, and the clients 4.1 to 4.9 of 5. The replica's mutex was held 87% of the time, by work that ran for about 55%.
- **The best rate is that of a lighter mix.** A client creates one file at a time, so a surge first completes mostly locked updates, while uploads fill its 64 slots. That is inferred from the latencies of the two kinds.
- **The backlog is 64,000 requests, mostly uploads.** Draining it in 30 s needs 2,100 per second of spare capacity, and the mean was under 1,500.
- **Every 10 to 15 s the rate fell by about a third** while the nodes' use of cores fell too. The suspected cause is garbage collection in the one process of all clients. That is not verified.

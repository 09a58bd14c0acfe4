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

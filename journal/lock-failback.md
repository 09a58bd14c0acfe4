# Lock delegations through a failback

## Problem

After a restart of west's node, each of west's locked updates cost three log entries instead of one, about 1,300 more per second, for a minute.
While west was down, east was the delegate of its directory. The returning clients' requests counted as another region's, which starts the cool-down.

## Causes

An earlier attempt shortened the cool-down for clients that had failed over and for the returning owner, and changed nothing. Two more kinds of request started the full minute:

1. A client returns to its own replica before that region owns its subtrees again. It has then neither failed over, nor is its replica the owner. This was found by reading.
2. A client that withdraws from the old delegate sends requests that may not enroll. If its withdrawal applies first, the log took it for a read-only session, which can never enroll.
   With only the first cause fixed, `scripts/hot-shard.sh -disturbance restart` still showed 1,300 lock operations/s until its end. Any one client whose lease had lapsed could end a delegation this way.

## Decision

A request from a client of the subtree's assigned region causes a cool-down of 1 s, whichever replica proposes it. In the delegate's region only a read-only certificate contends.
It grows for a [request that is refused again](bug-short-cool-down-starves-lock.md). Both change only when a delegation begins or ends, on which safety does not depend.

Lock operations per second in that run, with [markers](lock-markers.md), on 12 cores (single runs):

| | Before the fault | West is down, after 5 s | 7 to 13 s after the restart | Later |
|---|---|---|---|---|
| Only the first cause fixed | 10 | 20 to 70 | 1,300 | 1,300 |
| Both | 10 | 20 to 70 | 1,300 | 10 to 60 |

After `-disturbance partition` and `pause`, about 1,400 operations/s lasted for 6 to 8 s too, and then fell below 60. Neither run recovered in time:
the first took 11 s, and the second, in which the host took 21 core-seconds, over 25 s.

**Remaining cost.** The log grants the locks while the region's clients are split between two replicas, and until the failback. A delegate other than the owner would need an entry for each file's write right.
One client that stays with another replica and locks less often than once per second now causes a yield each time, instead of one cool-down.

**Test.** `TestDirectoryStaysDelegatedThroughFailoverAndFailback`.

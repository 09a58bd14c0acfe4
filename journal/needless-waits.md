# Waits for dead mounts, confirmations, backlogs and streams

Figures are in virtual time (`internal/testing/testcluster`, 30/70/80 ms, clients of the Go API), where trips are exact and CPU time is free,
unless stated. "Before" is `00d8bd9` or slightly earlier.

## A save of a new file waited for a dead mount

A new name changes its directory's listing, and every client that had walked a path through a directory held that listing unless
the directory was busy. A dead one made the next save wait for its lease: 94 trips of 30 ms.

| Option | Verdict |
|---|---|
| End the leases when the connection closes | Unsafe. A proxy or firewall can close it while the client runs on. After both processes of a mount are killed, the kernel also serves cached attributes for up to 1 s (reasoned). |
| A message that the kernel sends on the process's death, held back by `TCP_CORK` | Linux sends it after 200 ms anyway, so a paused client would be declared dead (reasoned). |
| Listing leases of about 100 ms | The wait shrinks, but a kernel timeout needs a longer lease, so they would cache nothing there (reasoned). |
| No listing lease where files keep arriving | Every path through such a directory would cost a FUSE request for good, also through the root of a site. |
| **No listing lease there, until the client has paid for its lack** | Chosen. A client gets it after 8 requests or 64 path walks since the entries last changed. |

Twelve clients used twelve directories, each of which got a file every 3 s. One client was killed every 5 s, on average. One run of 180 s each:

| Reads in other regions' directories | Saves over 300 ms, before | After | p99, before | After |
|---|---|---|---|---|
| none | 19 of 641 | 0 of 654 | 1,852 ms | 70 ms |
| a tenth of all calls | 15 of 605 | 0 of 610 | 1,530 ms | 90 ms |

**Wrong guess.** The first rule counted every change of entries, and required 64 walks within one second. Seven mount tests then timed out.
They make a directory in the root every few seconds and poll at 50 Hz, so their paths were never cached. Now only new files count, and the cost accumulates.

**What still waits for a lease term.** The first saves after a long quiet time, if a dead client holds the listing; a dead client that
used the directory often, or probed that very name; and a write that ends another region's subtree lease, if a dead client there
holds anything in the subtree. The last could be narrowed by reporting which keys are outstanding. That changes the release rule, and was not tried.

### Pending creates

A lease on a name blocked the transfer of its directory's right, and for 10 s if it covered locks. Letting the transfer pass after 3 s, as for files,
would let another region take and lock the name while the silent mount still holds its lock (reasoned). So the region reports the name as
*reserved*, and only that name waits. Another region's save of another name went from 10.4 s to at most three trips.

## A reader waited for an upload's confirmation

Reads wait for an upload only because recovery may roll it back. A client whose `close` may return knows that it will not, so its confirmation
says so, and replicas act on that before it is logged. They pass it on in their progress, which takes the direct link and needs no commit.
Under retained leases the release of a Write takes longer than its upload, so the confirmation goes first if the answer is 5 ms late.
Sending it first in every save would need a log entry each time, because only an unchained confirmation can share one.

`stat` of a new 16 KiB file, started when the writer's `close` returns, in ms for readers in east / west / europe:

| Writer | Owned directory, before | After | Retained by all, before | After |
|---|---|---|---|---|
| east | 30 / 30 / 70 | 0 / 30 / 70 | 30 / 15 / 35 | 0 / 5 / 0 |
| west | 45 / 30 / 70 | 30 / 0 / 70 | 45 / 30 / 50 | 0 / 0 / 0 |
| europe | 65 / 50 / 70 | 35 / 40 / 0 | 65 / 50 / 70 | 20 / 25 / 0 |

In owned directories that now equals a file of one byte. The price is up to 40 more reports per second and shard, and one per
upload where another region holds the file. The two mechanisms were not measured apart.

## Listing a spool cost its backlog

A replica records the names that change in a directory that is listed while it is written. The client sends the log index of its last listing, and gets the
current state of each name that has changed since. An index is used, and not the directory's version, because the pages of a busy
directory are of different versions: the difference from the oldest page repairs all of them. The replica's own sorted copy of a queue
now follows the same record.

Listing 3,000 names again after a few deliveries took 2 requests and 156,548 bytes, and takes 1 request and 227 to 437 bytes.
The client still copies the backlog once per listing, and the kernel reads all of it.

**Failure at the peak.** With 336 mounts on one overloaded spool, a profile of its replica showed mostly full pages. One cause was reproduced in virtual time:
each first page restarted the client's collection, so overlapping scans never completed a base. A collection now yields only after 5 s without a page.
Fifty overlapping scans of 4,000 names fell from 10.3 to 1.7 MB. The record per directory was doubled too, because it could cover as little as 2.3 s
at 880 changes per second (reasoned). The peak was not run again. A mount that lists such a spool less often than every 4.6 s still gets full pages.

## Small saves queued behind a stream

Links, memory and disk writers on the nodes were already separate by size. The client's write buffer was not: a stream keeps it full, and a small
save waited in line for one of its chunks. From europe that took 140 ms instead of 70. A sixteenth of the buffer is now a reserve for files of up to 512 KiB.
Two separate pools would have needed every release to know its pool; instead any release repays the reserve first.

# Round trips of real programs

## Problem

A lone save was at 1.1 times its floor, and publisher-style programs were not. The goal is one commit per durable call, and no trip for any other call.

## Method

`scripts/trace/trace.py` runs each program under `strace -T` from all three regions, with round trips three times the usual ones, and lists the calls
that took over 0.7 of the round trip to the nearest region. The host was busy (load average 45 to 490), which adds a few milliseconds to a trip of 90 or 210.
Counting log entries was not tried: it cannot tell which of them a call waited for. Ten times the round trips would have put a commit near the
1 s timers of recovery and lock release, and so measured another system.

## Findings

Figures are the time waited in round trips, for east / west / europe; medians of 4 to 7 runs.

| Finding | Before | Change | After |
|---|---|---|---|
| Europe paid a trip for each lookup and lock in its own directories | `rsync` 73.6, `tar` 29.6, a session 2.1 | A failback goes before a renewal | 46.8, 20.0, 1.0 |
| Listing a Maildir took a trip outside the hub | 5.3 / 6.3 / 6.2 | An inode remembers a second parent | 5.5 / 5.4 / 5.2 |
| Lookups in shared directories | WordPress upload 5.9 / 25.3 / 20.5; a log line 1.2 / 5.4 / 5.3 | [Retained leases](retained-leases.md) | 16.3 / 18.0 / 6.6; 3.3 / 3.1 / 1.3 |

**Failback.** The first guess was that new directories got the wrong owner. `kivo owner` showed the right home and another acting owner. A replica
has one lease entry in flight, and proposed a failback only when no renewal was due. At 250 ms per commit one always is. The usual round trips hide
that, but a more distant or overloaded region would never have owned anything. A failback now goes first while the last renewal is under 750 ms old.

**Link and unlink.** An inode has one parent, which decides its owner. Removing that link left none, so the hub owned every delivered message and every git
object. Making each new link the parent would have had the same fault for a backup made of hard links, once the backup is removed. One more stored
directory covers both. A file that loses its two known links and has a third still falls to the hub.

On an idle 32-core machine, `kivo bench` alternated `74f75df`, which has neither the second parent nor retention, with `00d8bd9`. Times are p50 in ms, the worst of three runs.

| Request | Before | After |
|---|---|---|
| `maildir`, owned | 181 / 215 / 453 | 171 / 172 / 375 |
| `maildir`, shared | 188 / 404 / 1,529 | 375 / 537 / 649 |
| `wordpress-upload`, shared | 259 / 613 / 1,276 | 525 / 544 / 521 |
| `rsync-file`, shared | 176 / 238 / 587 | 369 / 474 / 474 |
| `tempnam`, shared | 141 / 207 / 550 | 296 / 382 / 378 |

Retention evens the regions out. For programs with more commits than lookups, such as the last two, it doubles the time of east and west to gain europe a fifth or a third.

## What is left

| Wait | Cost | Why it stays |
|---|---|---|
| The first use of a directory that `mkdir` placed in another shard | one commit: 1 of 19 for `unzip`, 4 of 47 for `rsync` | See below. |
| A lock in a directory where several regions lock | one commit, and a handover if another region used the file last | Exclusion between regions needs the log. Delegating single files would help sticky sessions; not built. |
| `stat` of a shared directory or file | the rest of a change that is in flight | The release rule. |
| The lookup of a new name in a quiet shared Maildir's `tmp` | one trip outside the hub | One read in a few seconds does not pay for a retention. |
| `flock` in an owned directory, now and then | 1 to 2 trips, in about 1 run of 30 with two programs on the mount, and up to half of east's with thirteen | Not explained. It may meet the return of the previous lock, which first commits the mount's other files. |

A `mkdir` across shards returns when both intents are durable, and reads wait for the resolution. Answering the creator's reads from the intent was
considered and not built. The new directory has no owner until the resolution applies, and recovery may propose that from another region, so the
creator's replica cannot know that a name in it is absent. The owner would have to be fixed by the prepare, and write leases granted on an inode that is not stored yet.

## Not a fault

When three regions made a month's first upload at once, WordPress failed some with "Unable to create directory". Its `wp_mkdir_p` takes `EEXIST` for
a failure, and the race lasts a commit instead of microseconds. Creating the directories ahead avoids it.

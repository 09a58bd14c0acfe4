# Reaching the end of a busy log

## Problem

`cat` never ended on a log to which its own mount appended 50 times a second. Of twelve combinations (own or remote writer; append, write, or append and close; `read` or `sendfile`),
only the own append with `read` did this: about 60 reads in 5 s, against 1 for the others. A read waits for the commit of buffered appends, and those that return meanwhile must be
visible to the next read. Reads in the middle of the file waited too, so a reader could be slower than the appender.

## Options

| Option (the rejected ones by reasoning) | Outcome |
|---|---|
| Return 0 after a short read | A read would miss a write that has returned. |
| Predict the offsets | [Undone before](bug-late-append.md), and impossible beside other mounts' appends. |
| Hold appends during every read at the end | `tail -f` would limit its log to one append per round trip. |
| **Hold them after several such reads, until the reader gets 0** | Chosen. A held append has not returned, so no read needs to show it. |
| **Serve reads within the committed size at once** | Chosen too. |

The count starts at 4 and doubles to 64 for each descriptor. In europe, with 16 KiB appended every 2 ms, a reader with 128 KiB buffers ended after 88 reads, of which 5 waited 165 ms
and the others 0 to 12 ms (one run on a loaded host). A permanent follower delays one append per 65 commits, by about one commit.

The first version counted every read that waited. One thread that appended and then read was paused by its own reads, which raised its p99 from 35 to 57-71 ms in east. A read now counts only if an append begins during it.

## Not solved

A reader that is slower than the appender never ends, as on a local disk. The first version of the test showed that by delaying the mount's link to its own node by 30 ms, beside 8 MB/s of appends.
The inferred cause is a round trip for each read. The test now delays the region.

# Hung chunk disks

## Problem

A node whose disk hangs still answers probes, so nothing declared it down. A read waited for the 30 s stream timeout, once per
read. Upload recovery never finished: each round waited 5 s for all three nodes, and maintenance ends an attempt after 4 s.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A short timeout on each read | Under overload every read times out and is repeated elsewhere, which adds load. |
| Hedged reads in the client | Needs a budget against the same feedback, keeps the link's window full of stuck requests, and helps neither recovery nor repair. |
| Hung means that no call returned for 2 s | The page cache keeps answering on a hung disk. |
| Close the store | If the disks of all regions stall together, uploads are dropped, and recovery then rolls back writes that would have succeeded. |
| **Hung means an old call and no slow call returning; fail only the calls that need the disk** | Chosen. An overloaded disk keeps finishing slow calls. |

A disk that takes over 2 s for each single call would still count as hung in every call, and could then serve no read. So the timeout follows the latest slow call.

Recovery does not rely on the watchdog. It gives the third node 2.5 s over all its rounds. It cannot stop at two refusals at once,
because the third node may have the only copy, and a rollback fails the writer's `fsync`.

**Wrong guess:** that forwards should skip a hung peer. The backlog limit already bounds their memory, and the only cost was
that uploads kept to the peer's pace. Now only the pacing skips it.

## Measured

With one node per region in one process, on a busy host:

| | Before | After |
|---|---|---|
| First read from a node whose segment reads hang, in virtual time | at least 30 s | 2.28 s; the next eleven took 30 to 60 ms |
| Read of a file whose writer died, with one node's syncs hung | over 90 s | 3.3 to 3.4 s, as with that node killed |

The figures before are those of the defect report.

## Calls between nodes

A recording on virtual machines, with three nodes per region and one disk of the hub limited to 10 operations/s for 28 s, had renames of 44 s.
The five shards of that node had a new leader after 2.4 s. But a node that called another shard always began with its own region's replica, and
gave it 6 s, while the callers' own timeouts were 4 and 6 s. So intents were not recovered and expired sessions were not fenced until the disk
returned. The existing test had one node per region, where the caller's own node is the hung one and leads nothing.

The next region's replica is now called after 1 s, while the first attempt continues. A dead client's lock was not released in 60 s before, and is after about 14 s.

# Detecting an old or empty disk

**Problem.** Raft assumes that a replica never forgets a vote or an entry. A wiped or restored one can elect a leader that lacks a
committed entry, or crash on a heartbeat. Binding replica IDs to disks catches a wiped disk, but a restored copy carries its ID along.

| Option | Verdict (reasoned) |
|---|---|
| Peers store each node's boot count | Misses a copy taken while the node ran. |
| Peers store each replica's highest acknowledged index | Known only to leaders, costs a record per group, and misses a forgotten vote. |
| Peers store the node's boot nonce and its count of log syncs | Chosen. One number covers every group's entries and votes, and rides on every envelope. |

The node compares a peer's record with its own list of boots. A bare comparison of counts would not do: a restored disk that runs for a
while with a peer that saw little would overtake the count that another peer remembers.

Three rules came from working through failures:

- **Founding needs an answer from every listed node.** Otherwise a wiped node and a node that never started could found a second history.
- **A peer's messages count only once its boot is on the receiver's disk.** Otherwise it could help commit an entry, be wiped, and
  return as a stranger.
- **Nothing is deleted on detection.** The first plan, never built, was to wipe the replicas at once. A whole cluster restored from backups of different
  moments would then have erased itself. Stale state now stays until a snapshot replaces it, which proves a quorum without it.

## Corruption

A storage error surfaces as a panic in whichever goroutine was reading, and nothing can be unwound safely from there. So the process
marks the stores and replaces itself with `exec`, before the read returns. This needs no service manager. It rebuilds all replicas of the
node for one bad block, which is simple and reuses the path for an empty disk.

## What the tests found

- No replica ever campaigned: `RawNode.Step` refuses local messages, and the error was ignored.
- A follower that crashed after installing a snapshot was sent a second one. The leader now takes a follower's applied index as an
  acknowledgement.
- Flipped bytes in a manifest are not reported as corruption. Pebble stops reading there, and then misses files that it had deleted.
- In virtual time every sync was instant, so no crash ever had a write in flight. The fault test now slows disks, and passed 120 seeds.

Seven rules were broken on purpose, one at a time, and six made a test fail. The seventh, no early commit past a pending configuration
change, now has its own test.

## On the dev cluster

Both runs had two nodes per region, under `kivo verify`, on a heavily loaded machine.

- Adding a node, removing one, replacing a dead one, wiping one, and flipping bytes in a table file: 57,511 operations, all checks passed.
- 18 injected faults: all three wiped and three restored disks were detected, and no other restart was taken for one. One wiped node was
  a voter again 1.4 s after it started. The safety checks passed. The availability check did not: one mount returned `ESTALE` for paths
  in relocated directories.
- After all three founders had been replaced and wiped, `kivo dev up` started them again. They heard only each other, founded a second,
  empty volume, and the mounts used it. Founding had needed only the peers that share a group. It now needs the added nodes too, a removed
  node asks for the map and exits, and `kivo node remove` retires the node's configuration. That left the case below.

## Who may create the volume

Three wiped founders whose `cluster.yaml` lists no added node are in exactly the state of a new cluster, so no protocol
among them can help. The fact that a volume exists has to be kept off their disks. All verdicts are reasoned.

| Option | Verdict |
|---|---|
| A flag or setting for the first start | Stays in the service file for ever. |
| A token beside `node.yaml` that the node deletes | That directory is often read-only, and configuration management puts the token back. |
| Founding only for a day after `kivo init` | Depends on wall clocks, and is wrong in both directions. |
| Clients remember a random volume ID | A new client has nothing to compare with. |
| An administrator's command, recorded in the cluster directory | Chosen: `kivo bootstrap`. It costs one step in a deployment. |

The record is written before any node is asked, and the permission lives only in the nodes' memory. One node with the
permission is enough: the others found their replicas when an initialized peer has never seen them.

## Nodes that fail without going away

The controller replaced a node only after 5 minutes of being unreachable without a break. Reading it showed two nodes that would
never be replaced: one that crashes and restarts in a loop, and one whose disk hangs while it answers pings. Downtime now
accumulates until a node has been up for 10 s, and a node that has synced nothing for 30 s reports itself as down.
Exiting on a hung disk was the other option. It would turn a disk that is merely overloaded into a crash.

## Rolling restarts

A graceful stop stalled saves for 3.3 s in one step of three. The node resigns its region leases so that nobody waits for them,
but gave up if it saw no leader, and the leadership was moving back to the hub just then. With a wait of 1.5 s for a leader, the
slowest save in 24 simulated rolling restarts was 0.64-0.85 s: the time in which a client moves to another region.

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

## A witness that was not there

Check-in accepted the answer of any one other region. So: europe stops; east's disk is copied; east and west save a file; west pauses;
east restarts on the copy, and europe starts. Europe had seen nothing that the copy lacks, the two elected a leader, and the file was gone.

| Option | Verdict (reasoned) |
|---|---|
| Wait for every peer | No restart with a region down. |
| Trust a disk that was shut down cleanly | A copy of a stopped node is clean too. |
| The witness must have been running throughout | Two nodes could not resume after all three lost power, and a witness that was running but cut off knows no more. |
| Compare wall clocks | Safety may not depend on them. |
| The witness must know the disk almost to its end | Waits needlessly when a region is down and the other two are stopped one after the other. |
| The witness must know the disk as far as it was when it last heard the absent peer | Chosen. Only with that peer could the node have committed anything behind the witness's back. |

Positions are sync counts, so no clock is compared. The records are themselves synced writes, which keeps an idle node's count moving. The 2 s of
tolerance cover what is in flight when all nodes lose power. Heartbeats relay the positions of unreachable nodes. Without that, a node that was
down while the other two swapped roles would wait although the truth is known.

A chunk store had the same fault: one partner's cursors were enough after a restart. It now takes that shortcut only on a confirmed disk. The control
log is one of the Raft groups, and needed nothing of its own.

**What no protocol can detect.** Take two histories. In the first, west is down, east stops at time T, and east restarts later with europe as its
witness. In the second, everything is the same until T, and east's disk is copied at T. Then east and west run while europe hears neither, west goes down,
and east restarts on the copy. East's disk, europe's disk and every message between them are identical in both. The first must resume unaided, so the second
does too. The same holds for a copy taken as all three lose power. Telling them apart needs a counter that cannot be rolled back, outside the disk.
What remains is those histories, widened by the tolerance. `old_copy_passes_for_restart` shows one, and is expected to fail.

**The override** cannot only skip the wait. If the disk was old, the absent peer later proves it, the node discards its replicas, and the other two are left with
contradicting logs, perhaps of the same term. So `kivo node trust-disk` starts a new generation of the disk, which voids that proof, and makes the absent peer
rebuild. That is fatal to a group with no second voter, so the command checks for one.

**After an undetected rollback,** the first test showed the cluster converging by itself. That was luck: the test had killed west, and a restarted replica
forgets its commit index, so it let its log be overwritten. With west only cut off, leader and follower flooded each other with appends and never
agreed. A follower now recognizes an append that contradicts its applied log, and empties itself under the same ID. Joining under a new ID would need the
rolled-back node's vote, which is gone just then. A fork within one term passes that check, so the replicas are also compared at once; no test reaches that case.

## A panic in apply

State machines panic with `kv.ErrStorage` at an inconsistent record, and the applier took every such panic for a disk failure that had been reported.
All three replicas stopped without a word.

| Option | Verdict (reasoned) |
|---|---|
| Exit | All three nodes apply the entry, so one shard's bug takes down every shard, and nobody can answer `kivo status`. |
| Skip the entry | A panic that only one replica has makes them diverge. |
| Rebuild the replica | If all three do, none is left. |
| Stop the replica and report it | Chosen. |

## A hung metadata disk

One node's reads, writes or syncs under `metadata/` were blocked, in an in-process cluster in real time on a busy host. Clients in all three regions read
and saved for 15 s. No call failed. The figures are the slowest read plus save, from one run each, before the change below.

| Blocked | Leader | Follower |
|---|---|---|
| Log writes; log syncs | 3.7 s; 3.9 s | 3.7 s; 3.7 s |
| State reads | 3.3 s | 3.4 s |
| Everything | 3.9 s | 3.7 s |
| Log reads; state writes (neither was needed in that time) | 0.2 s | 0.2 s |
| The node is killed instead, and refuses connections | 1.4 s | 0.4 s |

That is about one lease term, as for a node that dies silently. Reading the code then found what this workload missed. The control log is in memory, so its
leader kept leading while state reads hung. It ends sessions through its own shard replicas, whose mutex a blocked read holds. So a dead client's lock was
not released in the 2 minutes that the test waited. Such a node was not replaced either, because the probe only writes. The metadata stores now have the watchdog
of the chunk store.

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

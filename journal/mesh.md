# Link failures and the choice of the hub

## Problem

With one link down, all three regions are alive, but Raft and the leases would each need their own forwarding. gRPC also
cannot detect a silent link quickly: it refuses client keepalive intervals below 10 s.

## Decision

Node-to-node messages go through one mesh that pings every 100 ms and relays around a failed link. The layers above see
only message loss. The following is reasoned, except for the figures.

- **Silence, not latency, marks a link down.** Pings are pipelined, so replies arrive every 100 ms at any round-trip time.
  In virtual time, a two-way or one-way cut loses at most 470 ms of messages, less than an election timeout.
- **Either connection keeps a link up.** The log connection can be slow from its own load, so its silence alone means nothing.
  At first only the heartbeat connection was pinged. Near the bandwidth limit one lost packet then took a link down about once a second,
  because a retransmission timeout exceeds the margin. Now both are pinged after 150 ms of silence, and urgent messages use the one that answers.
  After an outage the log connection must answer one ping before it is used again, because each recovers at its own retransmission timeout.
- **Late messages are dropped.** A healed link delivers what it held, after newer messages came through the relay.
  Sequence numbers keep the order, so no user of the mesh has to.
- **The hub is gossiped with an epoch.** Each node could compute it from the round trips, but a node with hysteresis and a
  freshly restarted one could then disagree forever and pass leadership back and forth.
- **The hub ignores queueing.** With the lowest round trip of the last 3 s, a snapshot's queue made 70 ms look like 105. The hub moved
  and returned, and each move restarted the transfer. The window is now 10 to 20 minutes.

## Cost

At first pings grew with the square of the node count: 10 per second and peer. With 18 idle nodes and 30 mounts on a heavily
loaded host, a node used 16% of a core, Raft and leases included, and the dev cluster's proxies 92%.

Now only nodes that share a group ping at that rate. A node's other peers share 40 pings and 24 Raft node heartbeats per second.
The connections themselves, two to each peer, still send a keepalive every 4 s.

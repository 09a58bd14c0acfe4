# Link failures and the choice of the hub

## Problem

With one link down, all three regions are alive, but Raft and the leases would each need their own forwarding. gRPC also
cannot detect a silent link quickly: it refuses client keepalive intervals below 10 s.

## Decision

Node-to-node messages go through one mesh that pings every 100 ms and relays around a failed link. The layers above see
only message loss. The following is reasoned, except for the figures.

- **Silence, not latency, marks a link down.** Pings are pipelined, so replies arrive every 100 ms at any round-trip time.
  In virtual time, a two-way or one-way cut loses at most 470 ms of messages, less than an election timeout.
- **Only the heartbeat connection decides.** The log connection can be slow from its own load, and rerouting would add
  loss to overload. After an outage it must answer one ping before it is used again, because each TCP connection recovers
  at its own retransmission timeout.
- **Late messages are dropped.** A healed link delivers what it held, after newer messages came through the relay.
  Sequence numbers keep the order, so no user of the mesh has to.
- **The hub is gossiped with an epoch.** Each node could compute it from the round trips, but a node with hysteresis and a
  freshly restarted one could then disagree forever and pass leadership back and forth.

## Cost

Pings grow with the square of the node count: 10 per second and peer. With 18 idle nodes and 30 mounts on a heavily
loaded host, a node used 16% of a core, Raft and leases included, and the dev cluster's proxies 92%.

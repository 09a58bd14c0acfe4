# Delays and partitions in the dev cluster

## Problem

The dev cluster needs WAN delays and silent partitions, for regions, links, nodes and mounts, with no privileges and no
fault code in the servers.

## Options (reasoned)

| Option | Why not |
|---|---|
| Network namespaces with netem | needs root |
| A delaying dialer inside each process | fault code in the product; a paused process would stop its own network |
| One forwarding port per pair of processes | quadratic, and each process needs a different address for each node |
| **One HTTP CONNECT proxy per process** | chosen: the proxy knows both ends, and covers nodes added later |

Traffic inside a region goes through the proxies too, because a single node or mount must be able to be cut off.

## Details

- A partition holds bytes, and the end of the stream, and delivers them when it heals, as TCP would. A one-way cut keeps
  the other direction flowing. That is harsher than dropping packets, which would also drop its acknowledgements.
- The Go runtime rounds timer waits up to whole milliseconds, so the proxy sleeps on a timerfd.
- Each cluster binds a random loopback address. A free port on 127.0.0.1 could be taken by any outgoing connection while
  its node is down.
- Tests run the proxies in another process: a page fault on a mount would block the test's garbage collector, and with it
  the proxies that the mount needs.

## Measured

`go test ./internal/devcluster -run '^$' -bench Proxy`, on a busy 32-core host: a 30 ms link has a round trip of 30.5 ms,
and carries 1.4 GB/s on one connection. `kivo dev up --detach` takes 1.1 s, and 5 s with 18 nodes and 30 mounts.
The proxies terminate TCP, so they show none of the effects in [tcp.md](tcp.md).

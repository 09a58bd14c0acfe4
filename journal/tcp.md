# TCP settings for long links

## Problem

A save is one round trip only if its bytes fit the congestion window. The dev cluster's proxies hide that, so these runs
used network namespaces with packet-level delay: 70 ms, MTU 1500, no loss, no bandwidth limit. A plain TCP sender timed
each message until a one-byte reply. "Default" means Linux's buffer sizes and `tcp_slow_start_after_idle=1`. Each figure
is one run on a shared 32-core host, in milliseconds.

## Buffers, and idle connections (default sysctls)

| Socket | One connection | 150 KB, first; then after 2 s idle | 1.4 MB after 2 s idle |
|---|---|---|---|
| CUBIC | 54 MB/s | 283; 283 | 495 |
| CUBIC, 32 MiB buffers | 228 MB/s | 282; 282 | 496 |
| BBR | 43 MB/s | 327; 107 to 120 | 107 to 117 |
| BBR, 32 MiB buffers | 231 MB/s | 327; 107 to 120 | 108 to 115 |

Buffers give 4 to 5 times the bandwidth. They are set with `SO_SNDBUFFORCE`, which needs `CAP_NET_ADMIN`. Plain
`SO_SNDBUF` is capped by `wmem_max`, 208 KiB on many systems, and turns autotuning off, so it is not a fallback (reasoned).

BBR survives idleness, but paces by the largest burst that it has seen. Sending 4 MiB once, after connecting, took its p99
for back-to-back messages (10 KB median, capped at 256 KiB) from 110 to 77. Nodes therefore warm up their connections.

## The wrong guess: BBR everywhere

The table above suggested BBR. Poisson arrivals for 45 s on a warmed connection showed the opposite under load. p99 (max):

| Messages per second | 3 | 30 | 300 |
|---|---|---|---|
| BBR | 74 (75) | 200 (304) | 186 (357) |
| CUBIC | 215 (283) | 77 (81) | 75 (116) |
| CUBIC, `tcp_slow_start_after_idle=0` | 81 (85) | 74 (81) | 74 (116) |
| **BBR when sparse, CUBIC when dense** | 73 (73) | 76 (84) | 74 (116) |

BBR's stalls match its PROBE_RTT state, which cuts the window to 4 segments for 200 ms every 10 s unless the connection
was idle (reasoned from their length, not traced). An earlier run at a host load of 50 gave a p99 of 540 to 660 for both
algorithms at 500 messages/s; the packet forwarder was probably short of CPU, and the run decided nothing.

## Decision

The congestion window survives `setsockopt(TCP_CONGESTION)`, and Linux applies the idle restart at the next send. A
connection therefore switches to BBR before the first write after a 200 ms gap, and back after 2 s without a gap. At 0.5
and 10 messages/s its p99 was 72 and 75. Where the sysctl is 0, it stays on CUBIC.

Not measured: lossy links, where BBR should give bulk transfers more bandwidth than CUBIC does.

## One system call per flush

A profile of a node that forwards bulk data showed 20% in `write`, because crypto/tls writes each 16 KiB record by
itself. Collecting the records of one gRPC flush cut the CPU time of both ends of a loopback stream from 2.91, 2.99, 2.99
and 2.84 s/GB to 2.68, 2.36, 2.35 and 2.51 (`BenchmarkStream`, alternating runs, on an overloaded host).

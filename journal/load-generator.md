# A cheap load generator and proxy

**Problem.** A third of the peak runs on one machine only if the tools leave it to Kivo. With 18 mounts, the proxy used as much CPU time as a node,
and a load process half as much as its mount. A load process was switched in about 15 times per request. The cost was in wake-ups, not in computing.

## The load generator

A request woke the arrival loop, started a goroutine, and blocked that goroutine's thread in system calls. Go's monitor thread then polled every 20 µs
in order to pass the processor on, and woke another thread for it.

| Option | Result |
|---|---|
| Raw system calls, which the monitor ignores | Not built: a collection would wait for a blocked call, and preemption signals would interrupt it. |
| One process for many mounts | Not built: it shares the monitor, but the mounts would no longer see separate processes, and a kill would not be one. |
| A large timer slack for the whole process | Not built: the scheduler's own short sleeps would delay requests. |
| **Workers that sleep until their own request is due, one processor each, and a timer slack for the monitor alone** | Built. |

The arrivals, their random numbers, the concurrency limit and the checks are unchanged. Without `CAP_SYS_NICE` the monitor cannot be slowed down,
and the workers share few processors as before.

**What failed.** The first slack was 200 ms. About one collection in seven then polled for that long, since only the monitor takes the processor of a thread that enters
a system call at the wrong moment. Collections were also frequent, probably because each processor's cached spans count as heap. The slack is now 50 ms, and the heap may grow ninefold.

A listing now makes the calls of glibc's `readdir`, with a buffer of 32 KiB. Go's `os.ReadDir` has 8 KiB, and so took the directory's lock four times as often.

**Mounts that did not start.** Two runs aborted while their mounts were starting, and neither kept the cause. One race was found by reading: a mount's metrics port was only
found free, and a later probe could hold it while the mount bound it. Each mount now has a loopback address of its own, and 32 start at a time.

## The proxy

A delayed segment passed through two goroutines, a channel and a timerfd of its own. One event loop per region now reads, queues and writes it, with raw
non-blocking calls. Most segments never leave a region, where a deployment has no proxy. `kivo dev up --direct-in-region` redirects those connections
to their destination. It is off by default, because tests cut single hosts off.

## Measured

`scripts/peak.py --clients 4 --warmup 10 --duration 15` on four cores of a busy host, one run each. At this low rate nothing is batched.

| CPU time per request, µs | Before | After |
|---|---|---|
| Load generator, with the kernel's part of its calls | 584 | 360 |
| Proxy | 577 | 344 |

Rarer collections then took the load generator from 238 to 181 µs, with 18 mounts. At a third of the peak on an idle machine, the load generator needs
4.5 cores (205 µs per request) and the proxy 0.7 (30 µs); 900 mounts start and run.

One connection now carries 1.0 GB/s instead of 1.4, since one thread both reads and writes it.

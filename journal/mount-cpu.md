# The CPU time and wake-ups of a mount

## Problem

A host runs dozens of mounts, each with a few requests per second. With 1,008 mounts a daemon took 1.8 to 4 ms of CPU time per request,
of which FUSE handling was 13%. The rest was threads waking each other.

## Measured

One mount of a dev cluster on a shared 32-core host at a load average of 10 to 40; the scheduler's run time and context switches of all the daemon's
threads. A save is 10 KiB, 18 per second. A read is a warm open, read and close, 50 per second. Each step ran beside the one before, once.

| Step | Save: ms; switches | Read: ms; switches |
|---|---|---|
| Blocking reads of the device, 8 processors | 5.9; 163 | 2.5; 73 |
| The same with 2 processors | 4.9; 130 | 2.3; 72 |
| Wait in the runtime's poller, with raw system calls | 3.5; 84 | 1.0; 22 |
| One processor | 2.4; 40 | 0.63; 11 |
| Raw system calls on TCP too (beside 1.94; 30) | 1.55; 19 | 0.47; 8 |

After a blocking system call the runtime's monitor thread polls for up to 10 ms before it takes the processor back, and any ordinary system
call wakes it. With several processors each handover between goroutines wakes a thread. One processor would limit bulk transfers, so the
daemon measures its load and takes up to eight above 80% of a core. A larger `GOGC` gained 4%, and was left alone.

An idle supervisor went from 1.4 to 0.2 ms per second by scanning once a second. An idle daemon takes about 2.5 ms per second.

## A program that waits for each call

A warm WordPress page makes about 280 requests that it waits for: 89 each of `OPEN` and `FLUSH`, 82 lookups of expired names, and listings.
Median page time against a local disk, alternating, with `opcache` on:

| Option | Ratio | Daemon's CPU per page | Decision |
|---|---|---|---|
| None | 1.44–1.54 | 11–13 ms | |
| Timeouts of 2 s | 1.49–1.55 | 12–13 ms | No gain. A first run showed 1.33, which was noise. |
| `FOPEN_NOFLUSH` on read-only descriptors | 1.31–1.35 | 10 ms | Breaks the release of POSIX locks at `close`. |
| Poll for 60 µs after every request | 1.26–1.29 | 17 ms | Keeps one processor from reading the network, and wastes a busy host's time. |
| **Poll above 2,000 requests/s on a host with idle processors, and sleep every 500 µs** | 1.40, beside 1.54 | 14 ms | Chosen. A loop of open, read and close went from 140 to 47 µs. |

The goal of 1.2 is missed.

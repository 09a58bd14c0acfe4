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

## The publisher mix, with cold caches

At the peak a mount serves 65 requests/s. Each takes 5.0 FUSE requests and 1.15 requests to a node, and the daemon sleeps between all of them.

**Floor.** 30 daemons that answer only `GETATTR`, each with 65 bursts of five requests per second, on four cores of the shared host. One run each:

| Daemon | µs per FUSE request | Switches |
|---|---|---|
| C, blocking read | 17 | 1.1 |
| C, `epoll`; with a timeout | 25; 33 | 1.0 |
| Go, the runtime's poller and raw system calls; with a timer | 39; 41 | 1.1; 1.2 |
| The same with one ordinary system call per request | 46 | 2.0 |
| Go, raw blocking read | 57 | 2.0 |

So five requests cost a Go daemon about 200 µs, and the socket calls and wake-ups for the nodes about 150 more (from the profile). Above that the profile is flat:
no function of the daemon has over 2.2%, and one indirect call per FUSE request costs 1 µs. Misses of the caches and the TLB explain that (inferred; the virtual machine has no counters).

**Method.** Builds ran side by side in one `publisher` run, on 18 mounts that shared four cores. The host's load moves all times by a factor of two, so only
ratios within a run count. Two equal builds differed by 2%. `perf record -p` showed 21% in `finish_task_switch`, where `-C` showed 6%.

| Change, after the ones above it | CPU time of daemon and supervisor | Counts per request |
|---|---|---|
| Raw calls for `/proc`, the expiry timer and the CPU clock; cached `/proc` descriptors; `capget` for root; one reader with a standby | −14%, −15% | Switches 16.9 → 12.5; allocations 148 → 128 |
| No timeout for the `GETATTR` that follows a `CREATE` | −8% | Attribute notifications 0.19 → 0.04; size notifications 0.08 → 0.01 |
| Five opcodes decoded without go-fuse | 2% of the profile | Allocated 18.0 → 14.4 KB, with other changes of that hour |
| Stacks of transfers grown once | −2%, within the noise; 3.3% → 1.5% of the profile | |

**All changes together**, on 32 cores of an AMD EPYC virtual machine that ran nothing else: `725c6d3` without and with them, alternating. The times include the supervisor.
The mix ran under a profiler at 299 Hz, and the host took 0.5 to 4.5 cores. No run had an error or a wrong answer.

| `scripts/peak.py` | Before, µs | After, µs | Goal |
|---|---|---|---|
| `--clients 56 --warmup 8 --duration 20`, per request | 1,040; 939; 983 | 737; 718; 711 | 500 |
| `--workload save --clients 10 --rate 100 --churn 0 --warmup 4 --duration 10`, per save | 2,451; 2,283; 2,440 | 1,457; 1,534; 1,490 | 400 |

**Both goals are missed.** At this cost a third of the peak needs 16 cores for its mounts (extrapolated; a saturated host has fewer cold wake-ups, and the earlier build took 620 µs there).
Almost half of the rest is in the kernel: 13% in the writes of replies, mostly to wake their callers, and 10% in `epoll_pwait`. A save's eight FUSE requests alone cost
the trivial Go daemon 0.3 ms, so further gains need fewer requests, to the kernel and to the nodes, and not cheaper ones.

- **Ordinary system calls** reset the runtime's monitor thread to a period of 20 µs for its next 50 rounds. It made 4.7 of 11.8 switches per request even after the first change,
  and still takes 4%. Notifications stay ordinary calls, because one can wait for the eviction of an inode.
- **The timeout after a create** was revoked by the file's first commit, within the 100 ms in which a reply counts as in transit. The daemon then knew no size, and the next reader needed the supervisor.
- The gains of the parts of the first row were not separated.

### Not adopted

| Option | Result |
|---|---|
| Huge pages (`MADV_COLLAPSE`) for the text; for the heap; for both | −3%; −2%; −7% and −8%. The heap grows by 4 MiB, and the resident size would include the whole binary |
| A timeout for a busy directory's `GETATTR`, which is 0.8 of the 5.0 requests | Mode and times share one timeout, so `stat` would return old times ([stale attributes](stale-attributes.md)) |
| A timeout in the reply to `CREATE`, to save 0.15 | The kernel stores it even after a notification, and every first commit would have to revoke it (reasoned) |
| Timeouts of 2 s, to save part of the 0.5 lookups of directories | A blocked recall would last twice as long (reasoned) |

**Wrong guesses.** Hand-offs between goroutines wake no thread on one processor, so the router keeps its sender (reasoned). The scan for directories in use took under 0.1% with 168 mounts.

An idle daemon takes 2.2 ms per second, in 30 switches. They come from the router's five ticks per second, a heartbeat per second, and the session's renewal.
Ticks are the clock of failure detection, and were left alone.

## Fewer requests, and the monitor thread

**Counts** per request of the mix, from a trace of 36 mounts. There are 4.9 FUSE requests:

| Requests | Count | Why the kernel sends them |
|---|---|---|
| `LOOKUP` of a name whose timeout has ended | 0.9 | A timeout lasts 1 s, and a mount uses most names less often |
| Other `LOOKUP` | 0.6 | New and absent names, and files in busy directories |
| `GETATTR` of a busy directory | 0.80 | `fuse_permission`, up to twice per call. Mode and times share one timeout |
| `GETATTR` after `CREATE` | 0.14 | `may_open` checks the new file |
| `OPEN` and `CREATE`; `FLUSH`; `RELEASE` | 0.56 each | One per descriptor; 0.43 only read |
| `READ`; `WRITE`; the rest | 0.27; 0.19; 0.23 | |

The 1.10 requests to nodes were 0.45 lookups, 0.48 operations, 0.11 inodes, 0.04 write leases and 0.03 listings. The mount also acknowledges 0.24 invalidations.
**No FUSE request was removed:** each larger group is needed for a promise, and the two that could go at a price are worth little.

**Times.** [`mount-cpu-variants.patch`](mount-cpu-variants.patch), on `5cb98f68`, runs variants side by side: `python3 ab.py 88 x s spy spyl spyn spyt spyth spythg`.
That is 264 mounts, 33 per variant, on 32 cores of an AMD EPYC virtual machine that ran nothing else. No run had an error or a wrong answer.

| Variant | Daemon and supervisor, µs per request | Switches | Decision |
|---|---|---|---|
| Before | 718; 695; 665 | 9.3 | |
| **A timer slack of 20 ms for the runtime's monitor thread** | 681; 656; 634 | 7.9 | Adopted. That thread went from 46 to 10 µs |
| **Also: a yield before each frame, and a backoff for the leases of changing directories** | 680; 657; 633 | 7.9 | Adopted for the nodes, whose gain was not timed. Frames went from 1.12 to 0.81 per request, and requests for inodes from 0.11 to 0.08 |
| Those three, with entry timeouts up to the end of the lease | 683; 655; 626 | 7.9 | No gain |
| Those three, with `FOPEN_NOFLUSH` for readers | 660; 642; 616 | 7.5 | −3%, but POSIX locks would outlive `close` |
| Those three, with huge pages for the heap; also with `GOGC=300` | 677; 640; 626 and 690; 646; 623 | 7.9 | About 1%, for up to 6 MiB. That kernel gave the text no huge pages |

**The goals stay missed:** the gain is 5%. A save was not timed again.

- **Wrong guess.** `FOPEN_NOFLUSH` removes 9% of the FUSE requests and only 3% of the time. A request within a burst thus costs about 45 µs, so the requests that could go are not where the time is.
- **Wrong measurement.** Setting the slack from outside first showed 13%, on a busy host. The monitor starts threads, which inherit its slack, and so probably had their timers delayed too. The daemon resets those threads.
- A slow monitor is late to pass on the only processor. So it has its usual period above half a core, and while a file has a mapping lease, when calls into `/proc` and to the supervisor block.
- **Not built.** Answering the `LOOKUP` before a create without a node would save 0.14 requests, but gives `EACCES` for an existing file in a directory that the caller cannot write (reasoned).
  FUSE over io_uring was disabled in the kernel that ran the tests (`enable_uring`).

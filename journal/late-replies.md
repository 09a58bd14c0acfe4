# Replies that a pause makes late

## Problem

FUSE timeouts are relative. A daemon that is paused between its last check of the lease and `write` lets the kernel start an outdated
timeout. A late `READ` likewise fills pages for readers that started after the lease. Another check only moves the window.

## Options (reasoned)

| Option | Why not |
|---|---|
| The supervisor answers first, or clears the timeouts in shared memory | It can be frozen together with the daemon. |
| A POSIX timer that sends SIGKILL unless the reply is written | Works when both are frozen, but a pause of 2 s would lose locks and unsaved writes, and overload would become crashes. |
| One `io_submit` that reads a timerfd into the reply and then writes it | Two more system calls per reply, and needs a recent kernel for the read. |
| Zero timeouts | Tens of microseconds per path component. |
| **The reply's error field is a word that the kernel sets at a deadline** | Chosen. |

An AIO poll on a timerfd completes in the timer's interrupt (`aio_poll_wake`), and writes its event into a ring that is mapped into
the process. The daemon sends the reply with `writev`, and takes the four bytes of the error field from the event that the pending
poll will fill. They are 0 until the timer fires. After that `fuse_dev_do_write` sees a positive error and returns `EINVAL` before it
looks the request up, so the daemon can answer again: without timeouts, or with data that it has read again.

One timer serves all replies for 25 ms, so a reply costs no further system call, and no thread wakes when it fires.

## Evidence (measured)

Two tests stop the daemon with `ptrace` at the entry of that write, stop the supervisor, change the file from another region, and
then run only the write. With a plain write `fstat` returned the old mode in both of two runs.

In two of its first 18 runs, at a load average of about 90, the attribute test's call failed with `EIO`. The one log with details showed
a request that met a closed client. The likely cause is that the test stopped its own cluster: see [flaky-tests.md](flaky-tests.md).

## What remains

The calling thread starts the timeout when it wakes, after the kernel has accepted the reply. A stall of the whole machine in those
microseconds is invisible to the daemon until its write returns. It then revokes the reply, which narrows that case but cannot close it.

# Counting time in suspend

Go's monotonic clock is `CLOCK_MONOTONIC`, which stops while the machine is suspended. A client that slept for an hour woke with
3 s of lease and 10 s of session left, long after its peers had given both away. This was found by reading, not by a failure.

## Who needs the other clock

Only the holder of a right: `router.Lease`, the session's deadline, the region lease, and ages that must be small, such as that of
a cached fact. A grantor whose clock omits a suspend waits longer, which is safe. A wait for a kernel timeout *must* omit it,
because jiffies stop too.

## Options

| Option | Result |
|---|---|
| `clock_gettime(CLOCK_BOOTTIME)` in each check | A system call, because Go uses the vDSO only for its own clocks: 342 ns against 40 ns for `time.Since`. It also ignores `synctest` time. |
| A `Now` that is shifted by the suspended time, everywhere | Not built. About 250 clock readings to sort, and a missed `time.Until` is wrong only after a suspend, and then forever. |
| End every lease and session at a resume | Not built. A suspend of 1 s would lose locks and buffered writes, and a watcher goroutine can run after the first request. |
| **Keep `time.Time`, and subtract the suspends since a deadline was set** | 72 ns. Chosen. |

Figures are from `go test -bench . ./internal/suspend` on a busy 32-core host.

`time.Now` reads both the wall clock and the monotonic clock. Their difference changes only at a suspend or a step, so the boot
clock is read only then, and it alone gives the amount. The wall clock could hide a suspend only by being stepped back by the same
amount, to within 5 ms, between two checks. In a `synctest` bubble the difference is constant.

A suspend is dated when it is detected, so a lease taken between the resume and the detection is charged too. That costs one
renewal. A session is opened with `suspend.Now`, which detects first.

The daemon and the supervisor learn of a resume from a `timerfd` with `TFD_TIMER_CANCEL_ON_SET`, and revoke the kernel's caches.
Linux thaws all processes together, so a program can read a cached name or page first. Nothing in FUSE closes that window.

## Wrong guesses

- The first version charged a suspend to times *equal* to its detection. In virtual time, sessions then opened and expired forever
  within one instant.
- Shortening the region lease was not enough. A sublease keeps the latest expiry that it was ever given, so the duration that
  is sent to the client is capped as well.
- The guest suspends to RAM under QEMU, but its 9p device does not resume, and even a process's exit then blocks. The test reports
  its status through a FIFO instead.

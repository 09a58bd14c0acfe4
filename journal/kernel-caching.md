# Kernel caches under leases

## Problem

A `stat` through the daemon costs tens of microseconds, and one from the kernel's cache 2 µs. But the kernel's notifications block
on its own locks, and its caches assume that it sees every change.

## Design

Timeouts last at most 1 s and are recorded, so most recalls need no notification, and a blocked one ends when the timeout lapses.
Pages are compared by content version. Measured with `BenchmarkWarmRead`, three runs on a 32-core host at a load of 120, p50:

| | Kivo | In-memory go-fuse daemon |
|---|---|---|
| `stat` | 2.1 µs | 1.8–1.9 µs |
| missing name | 1.7–1.9 µs | 1.4–1.5 µs |
| open, read 8 KiB, close | 62–75 µs | 63–75 µs |

A save takes six requests: `LOOKUP`, `CREATE`, `WRITE`, `FLUSH`, `RELEASE` and one `GETATTR`. From europe, refreshing the path once a
second added 0.9. Opening write-only files for direct I/O avoids the `GETXATTR` of `security.capability`.

## What went wrong

The first two were found by the mount's tests, and the others by `kivo verify`, all without faults.

| Symptom | Cause | Fix |
|---|---|---|
| A read on an old descriptor saw the old size | Any notification makes the kernel discard an attribute reply in progress. Storing zero bytes at the new size, the first remedy, does nothing. | Store the last byte. Open changing files for direct I/O. |
| A follower's read ended inside a record | The kernel adds an append's length to its own stale size. | With cached readers, commit the append and raise the size before the reply. |
| Two mounts both won one rename (2 of 102) | The other rename committed between the kernel's two lookups, and the kernel skips a rename from a node to itself. | Give the target another node ID. `ESTALE` was rejected: a revalidation would consume it. |
| `ESTALE` on a moved directory | The kernel moves a directory's entry only if it gets the rename lock without waiting. | Evict the old entry first, or use another node ID. Letting the kernel try while no rename was in progress still failed about 1,000 times in two runs. |
| `sendfile` after `open` stopped at the old size | Of two overlapping attribute replies the kernel keeps the first, which may be the older. | Keep a lower bound of the kernel's size, and store the last byte during `open` if the file is larger. |
| A stale `stat` inside a mount that had just been unmounted by force | The kernel's caches outlive an aborted connection, and the daemon returned its leases at once. | A refused notification waits for the timeout. The supervisor drops pages before it unmounts. |
| A stale name after a local rename | The kernel moves an entry with its timeout, to a name with no lease. | See below. |

The last one took three attempts. A notification right after the rename missed, apparently because the kernel searches for the name
before it locks the directory. Repeating it failed too: the next rename took the lock first, and the name stayed stale for 120 ms.
Now a source with a timeout fails once with `ESTALE`, and the kernel's retry gets none. That repeats the lookups, so files that were
just saved get no entry timeout at all. The kernel retries only once, and a log of the refusals showed two renames in 20,184
operations that were refused again by a restarted daemon, up to 7 s later. A restarted daemon now gives present names no timeout for
a minute, and a refusal is remembered for that long instead of 10 s. [Races between a check and its commit](path-races.md)
has a third way to be refused twice.

The fix for the double rename first relied on `/proc/PID/syscall` to tell a rename from other lookups of a directory or a hard link,
and assumed "no rename" if that was unreadable. Now an unreadable caller counts as renaming. For hard links that alone would split
one file into two page caches, so they get another node ID only if their earlier name no longer resolves to the file.

[Late replies](late-replies.md) and [discarded replies](discarded-replies.md) continue this list.

## Blocked notifications

An entry notification waits for the directory's lock, whose holder may wait for the recall. With 924 mounts a hub failure caused
28,270 such waits of 1 s, and the cluster did not recover. Besides the client's changes, files now get no entry timeout for 2 s after a
local mutation in their directory, and for a minute after such a wait. A blocked directory also takes one notification at a time:
before, each name took 5 ms and one of the supervisor's 256 threads. The gain of each change by itself was not measured.

At first every timeout that lapsed during its notification counted as such a wait, even with 1 ms left. That switched entry timeouts
off in the middle of `ls -l` of 200,000 files: 26.6 s with 171,000 lookups, against 8.5 s with 4,700 (measured once each).

Not built: acknowledging at once, and holding the directory's `GETATTR` until the notification is through. The lock's next holder sends
that `GETATTR` too, so the stall would only move to this mount.

## Callers that get no processor

The caller of a request, not the daemon, stores the reply in the kernel's caches. The daemon allowed it 100 ms for that. `kivo verify` on two
overloaded cores broke the assumption twice.

- **A `stat` beside a local truncation** returned the old size 15 times in 290,000 calls: the wait for the truncating thread ended after 100 ms
  although it had not run. The wait now ends when that thread sleeps or has used 30 ms of CPU time. The same test then failed once in 320,000.
  That call took 80 ms, which fits a truncation that starts after the reply is written. The daemon cannot see that one in time.
  The last full run on separate machines had one more, in 2.1 million operations. [Raising the size first](mapped-pages.md#stat-during-a-truncation) fixed it.
- **An `open` read a directory that had been exchanged 340 ms earlier**, once in about 40 runs. It was right again 0.5 s later, and an earlier `open`
  had overlapped the recall and taken 455 ms. The inferred cause is that its thread renewed the name's timeout after the notification had expired it.
  A workload aimed at this did not reproduce it, so only a unit test shows the fix: a recall first waits for each runnable thread
  that was last sent a timeout for the key. A longer constant was rejected, since no constant bounds a run queue.

## Not done (reasoned)

- **`FOPEN_NOFLUSH`** on read-only descriptors would save one of the two waits in open, read, close. But `FLUSH` is the only notice
  that a process has closed a descriptor and must lose its POSIX locks.
- **Listings in the kernel** (`FOPEN_CACHE_DIR`). A warm listing of 100 names takes five requests and, measured at a load of 230,
  360 µs against 32 µs on a local disk. The kernel's cache would save three of the requests. But a cached listing skips
  `READDIRPLUS`, so a second later `ls -l` or `git status` would need one `LOOKUP` per name.
- **The write-back cache** never accepts a size that another mount set.

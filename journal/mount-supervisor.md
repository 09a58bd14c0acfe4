# Surviving a dead or paused mount daemon

## Problem

A FUSE mount dies with its daemon, and every container that uses it needs a restart. A paused daemon is worse: the kernel keeps
serving `mmap` and `sendfile` from cached pages, with no request and no timeout.

## Requests in progress at a crash (reasoned)

| Option | Why not |
|---|---|
| Share one descriptor and ask the kernel to resend | Needs Linux 6.9, and a repeated `mkdir` or append is not idempotent across sessions. |
| Record requests in shared memory, and fail them from the supervisor | A request that was read but not yet recorded hangs for good. |
| **Give each daemon a clone of the descriptor** | Chosen: the kernel aborts what the closed clone had read, and keeps the rest queued. |

go-fuse's `Server` cannot take over an initialized connection and has no hook after a reply, so the daemon has its own read loop
around go-fuse's `ProtocolServer`.

An entry or page notification sleeps uninterruptibly behind a request. A daemon killed in that state would never close its clone,
so the request would never end. The supervisor therefore writes every notification that can block.

## Old descriptors

Failing all of them is simple, but kills every process that executes from the volume. A table in shared memory marks the
descriptors with unsaved writes or locks, and only those fail. It also carries a lost lock across the restart: otherwise its holder
could write the files that the lock guarded through new descriptors. At first, a daemon that died between reading a `RELEASE` and
clearing that mark left writes refused until a remount (found by reasoning). Now `readv` puts the first 48 bytes of each request
directly into the shared table, and the next daemon completes any `RELEASE` that it finds there.

## Pages of a paused daemon

The table holds a deadline per open file, which the daemon keeps extending. The kernel drops a range in order and waits at a page
that a `READ` has locked, so the supervisor splits a blocked range 16 ways until only locked pages remain.

The first version killed the daemon when 4,096 drops were blocked. Review showed that eight streaming readers reach that in an
ordinary failover, so the second killed only a daemon whose heartbeat had stopped, and let a running one's pages outlive their lease.
Now the shared table holds the range of each `READ` in progress, and the supervisor drops only the gaps between them, with one
blocked thread per file. Only requests that the daemon does not read can still exhaust the threads, so it is killed then, and the heartbeat is gone.

Three more ways for pages to outlive their lease were found by reading. A renewal extended the deadline while the drop of the
older pages was blocked. A blocked drop suppressed all later ones of its file. And a deadline that fell before the next scan was
missed by up to 200 ms; the daemon now reports it, which also let the scan slow down to once a second.

A daemon whose supervisor has died drops the pages itself before it exits. After `umount -f` nothing can: the kernel refuses
notifications on an aborted connection, `POSIX_FADV_DONTNEED` skips mapped pages, and no descriptor can be opened for it.

## Signals

The kernel sends one `INTERRUPT` for the first signal and none for a later SIGKILL. Cancelling on it fails `close` in Go programs,
which get SIGURG; ignoring it makes processes unkillable. The daemon polls the caller's pending signals instead.

## Memory (measured)

One idle mount, supervisor and daemon together, with a 49 MB binary:

| | Sum of RSS | Anonymous |
|---|---|---|
| As first written | 57 MiB | 11 MiB |
| Executable pages unmapped after start-up | 29 MiB | 11 MiB |
| The daemon does so once it is idle | 25 MiB | 11 MiB |

The change frees no private memory. It stops counting, and keeping active, the parts of the shared binary that only package
initialization touched. It fails if the page cache holds the binary in 2 MiB pages, since one access then maps them all: 56 to 64 MiB for
a binary that the external linker had just written, and 30 MiB for a copy of it. `MADV_NOHUGEPAGE` changed little, and was dropped.

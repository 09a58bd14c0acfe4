# Joining the parts of an append

## Problem

`fuse_direct_io` sends a call of over 256 pages or segments in parts, and marks none as the last. A [pin of the write lease](bug-split-append.md) kept other mounts out between them,
but [could expire](bug-expired-lease-splits-append.md), recalled every other appender, and needed two timeouts.

## Design

The daemon acknowledges the earlier parts, and buffers one append with the last. The size comes from `/proc`, limited by `RLIMIT_FSIZE`, which broke an [earlier join](dependency-review.md).
The difficulty is a call that ends early at an invalid buffer or a fatal signal, because the kernel sends nothing.

| Way to notice that (the rejected ones by reasoning) | Outcome |
|---|---|
| Check at `FLUSH` and `FSYNC` of the same descriptor, as the prototype did | A read, a `stat` or another descriptor's `fsync` misses acknowledged bytes. |
| The supervisor waits for the inode's lock | Exact, but requests must wait for that result, and some of them hold the lock: a `GETATTR` does not say so. |
| **Every request looks at the appender in `/proc`** | Chosen. It waits only while that thread is runnable between two parts, so no cycle can form. Without held parts it costs one atomic load. |

A thread that sleeps in the same call is still in it. One that has run for 30 ms has left it, because pinning 1 MiB takes far less.

## Limits

- Over 4 MiB, the size of one chunk, the parts are written one by one. Refusing them would break `dd bs=8M oflag=append` on a file that nobody shares.
- So are those of io_uring, AIO and hidden callers, whose size is unknown, and those on a nearly full volume, where a joined append could fail after its first parts were acknowledged.
- If the joined append fails, the kernel reports the earlier parts as written. They count as lost writes.
- A synchronous append is held only if `/proc` shows all its buffers as readable. Without that check, an independent test lost the bytes that a call with an invalid buffer had reported
  (`short_synchronous_append_is_not_saved`). A thread that unmaps a buffer during the call can still cause that.

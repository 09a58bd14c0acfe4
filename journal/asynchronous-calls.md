# Buffers, sizes and flags of AIO and io_uring

## Problem

`/proc/PID/syscall` shows the buffer, size and flags of a plain call, but not those of an asynchronous one. Three cases remained with default settings.
On 1dd1b61, with Linux 7.3 on a loaded host, one run each:

| Script | AIO | io_uring | Function |
|---|---|---|---|
| `recall_loses_async_read_into_mapping` | 54 of 3,381 reads lost | 58 of 3,301 | `invalidate_complete_folio2` ignores pins |
| `async_large_append_is_split` | 10 of 10 records torn | 10 of 10 | `fuse_direct_io` marks no part as the last |
| `async_noappend_write_is_appended` | appended | appended | `fuse_write_flags` omits the flag |

The first loses data. The second is beyond the sizes of promise 7. The third contradicts pwritev2(2), and destroys nothing.

## Reads into a mapping

| Option | Reads into the mapping | Reads into a private buffer, beside a mapping that is recalled |
|---|---|---|
| **AIO: take the buffer from the control blocks** | 0 of 5,631 lost in 7 runs, 1,322 with `EINTR` | 0 of 14,030 failed |
| io_uring: an unknown buffer counts as in every writable mapping of its process | 1 of 826 lost, 143 with `EINTR` | 155 of 2,076 failed with `EINTR`; without the patch, 0 of 3,668 |

The mount does not negotiate `FUSE_ASYNC_DIO`, so the caller of AIO sleeps in `io_submit`, whose arguments lead to the control blocks. The read then gets
the checks of [pinned pages](pinned-pages.md). The blocks are read where the vectors of `preadv` are, so a drop waits at most 50 ms for the lock of the address space.
If several reads of one call cover the requested bytes, all their buffers count. A read can then get a false `EINTR`, but only if one of them is in a mapping.

The submission entry of io_uring may be reused before the request arrives, and a worker shows no arguments. The attempt for it,
`asynchronous-calls-unknown-buffers.patch`, is rejected twice over. It fails ordinary reads, and it still loses data. The inferred cause of that loss
is that only the 20 ms of `maxPinTime` remain as evidence: without addresses, no page can be checked for absence.

**A surprise.** The first form of the Go test created an AIO context for each read, so it repeated a read only after about 60 ms. Beside a thread that wrote to the
same page every 200 µs, about 4 of 246 attempts succeeded and the others got `EINTR`. Probably each attempt faulted the page in, and the waiting write dropped it at once.
With one context, and so immediate repetitions, 1,000 reads take 11 to 12 s, against 7 to 13 s for `pread`. On an emulated Linux 6.1, either takes about 0.35 s per read.

### io_uring, second attempt

Direct I/O for resized files widened the case: with an appended source that is opened read-only, 35 to 60 of about 3,900 reads were lost, and none of 160,000 on version 3.
Two facts make an exact rule possible without the buffer:

- A thread pins nothing between a request and its reply. So a read is safe if no drop has ended since the thread's previous reply, and **the first read after each drop is refused**. No time limit is involved.
- A FUSE file can be polled, so `__io_read` answers `EAGAIN` by polling and issuing the read again. The program sees no error, unless a blocking worker runs the read (`io_wq_submit_work`).

This mount's own writes get the same rule, under the inode's lock. That record was first kept in the mapping's lease, and 2 of 24 starved runs of `TestRingReadsIntoAMapping` lost their first read:
a write that begins before the first fill drops pages after it. With the record in the node, 40 of 40 runs passed.

| One run each, loaded host | Reads | Lost | Errors |
|---|---|---|---|
| Before, resized source | 2,364 | 18 | 0 |
| **After**, resized source | 451 | 0 | 0 |
| After, private buffer | 1,392 | 0 | 0 |

A kernel that gives every FUSE read to a worker shows the `EAGAIN`. That is inferred for those before about 6.12, and was not run.

## Appends

`asynchronous-calls-writes.patch` takes the size and the flags from the control block, if an `io_submit` has only one. It [joins](split-appends.md) the parts, and refuses
`RWF_NOAPPEND` with `EOPNOTSUPP`. In one run each, both scripts pass with AIO and fail with `--io-uring`, and `async_append_overwrites_saved_record` passes.

It is not merged, and had no further test:

- It covers neither io_uring, which libuv uses, nor a call with several blocks, where `/proc` does not say which one is in progress. So both limits stay.
- Every AIO append would take the lock of its address space four times, under the inode's lock. A plain `write` does not take it.
- `HasReadableBuffers` knows no control blocks, so a synchronous append would be held without that check.

Both patches apply to the commit that adds this entry.

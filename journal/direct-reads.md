# Which reads bypass the page cache

## Problem

Followers of a truncated log read zeros about once in 2,000 truncations on a starved machine, and [three attempts](truncated-logs.md#a-starved-follower) changed nothing.
The missing invariant: one reply of the daemon decides both the bytes and the length of a read. `filemap_read` and `filemap_splice_read` (6.1, 6.12) take a reference to
a page, then read the size, then copy. The last page is padded with zeros, and no notification waits for a reference.

## Options

| Option | Outcome |
|---|---|
| Direct I/O for every descriptor | Exact. In a prototype a warm 4 KiB `pread` took 39 to 188 µs instead of 1, and Linux 6.1 refuses `MAP_SHARED` on such a descriptor. Rejected. |
| **Direct I/O for files whose size is expected to change** | Chosen: empty files, files that are open for writing on the mount, and inodes with `is_resized`. |
| Remember the resize in the daemon only (reasoned) | A node is forgotten seconds after its last use, and a new container knows nothing. |
| Update the padded page in place, as ext4 does (read) | `fuse_notify_store` raises the size before it copies, so every reader would have the window. |
| Prove by `fadvise` and `mincore` that nobody holds the page (read) | `mapping_evict_folio` does respect references. But `fuse_direct_io` detaches the page before an append's request, and it then looks evicted. |
| Set `O_DIRECT` on the reader's descriptor (read) | After a short reply, `generic_file_read_iter` continues in the page cache. |

Apply cannot see a `close`, and an upload commits in many Writes. So "since its first save" is decided by the write lease, which a writer keeps until it closes:
an extension marks the file only under another token. Every append marks it, also the first, so that a log is marked before its first follower opens it.
A program is exempt while it is executed, because `fuse_file_mmap` drops all pages of a direct descriptor.

## What remains

The mode of a descriptor is fixed at `open`. So the race stays for a descriptor from before the file's first resize, for every read-only descriptor before Linux 6.6,
and for `sendfile` where `fuse_splice_read` ignores `FOPEN_DIRECT_IO`, as on the 7.3 that ran the tests. For those readers the ordering of sizes is still needed, and none of it could be deleted.

The cause is still inferred. Five runs with cached readers on two cores, with 12,570 truncations in all and followers under `SCHED_IDLE` in three of them, read no zero. One of them ran version 3.
The tests of such readers now repeat a call only if a thread of theirs was preempted during it and all zeros lie in one page. With the lowering of sizes removed,
all five cached subtests of `TestFollowerSeesNoZerosAfterRemoteTruncation` still fail, and its three direct ones pass.

## Two timeouts that were removed

- A size that an append had yet to set was forgotten after 1 s. It now stays until the inode's lock has been free (`stalled_appender_exposes_zeros`). A starved appender therefore delays fills.
- A restarted daemon refreshed inherited files at its first maintenance. It now does so before its first reply (`sendfile_misses_save_after_restart`).

## Cost

Each `read` of a resized or empty file is a request, and invalidates the kernel's atime, so that the next `fstat` is one too. A file that was once rewritten with `O_TRUNC` stays resized.
On quiet cores, a warm open, read and close of such a file of 16 KiB took 233 to 327 µs, against 201 to 289 µs on version 3, and 73 to 95 µs for a file that was written once (p50, three runs each).

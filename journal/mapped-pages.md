# Dirty pages against direct I/O and other mounts

## Problem

The kernel writes back whole pages, and tells the daemon of neither `mmap` nor a store. A page that lacks a write therefore undoes it.

- On Linux 7.3 a `pwrite` lost against a concurrent store to its page: the page was filled between the kernel's drop and the write.
- On 6.1 a direct write drops no page at all, so even a saved write was undone.
- Another mount's write was undone by any dirty page, and SQLite in WAL mode on two mounts lost commits.

Read for this: `fs/fuse` and `mm/truncate.c` of Debian's 6.1.197 and 6.12.124, and `file.c` and `notify.c` of a later mainline tree.
The source of the 7.3 that runs the tests was not available.

## One mount

| Option (reasoned) | Verdict |
|---|---|
| Never use direct I/O on a file that can be mapped | A descriptor's mode is fixed at `open`, before the mapping exists. Cached appends are split. |
| Hold back fills, drop the page, then write | The drop waits for the lock of a page whose fill is held back. |
| Keep a copy of each filled page, and write back the difference | Doubles the memory of a mapping. |
| Skip the written bytes in write-back until the drop returns | On 6.1 write-back sends a copy of the page, which the drop does not wait for. |
| **Skip them until the page is filled again** | Chosen. The kernel waits for a page's write-back before it sends a `READ`. |

Writes through the page cache, which 6.1 uses for `O_RDWR`, have the same race: the kernel unlocks the page before it sends the data.
They drop their pages only if one was filled since the previous write. The last page may be locked by the write itself, so that drop is
awaited only [if another thread may hold the lock](bug-store-after-cached-write.md).

An append through the page cache (6.1, after `fcntl`) is split after its first page if that is not cached. Holding the first part back would hide acknowledged
data when no second one follows. So a request that can be a first part pins the exclusive lease until the next write, or for 1 s.

## Several mounts

| Option (reasoned) | Verdict |
|---|---|
| `ENODEV` for the second mount, by direct I/O without `FUSE_DIRECT_IO_ALLOW_MMAP` | It also refuses read-only shared mappings, and two mounts can open before either maps. |
| Find writable mappings in `/proc/PID/maps` during a fault | It takes a lock that the faulting process may hold, and needs a privilege. |
| Refuse the second mount's first write-back | SQLite never calls `msync`, and may already have acknowledged commits that only those stores record. |
| **Fill under the write lease, keep every store, and refuse later faults** | Chosen. The lease gives safety, and the mapping lock only the error. |

A fill that waits for the lease holds its pages locked, so an eviction drops the ranges around the waiting fills, and starts again when
one arrives. Before 6.16 no notification waits for write-back that is already under way. An eviction allows it 10 ms, and a later one fails `msync`.

Writes through the page cache at first took the lease too. That would have kept it until `close` for every file that 6.1 writes through
`O_RDWR`. Without the lease they now drop the pages that they have made valid.

A remote write to a file with 1 GiB of dirty pages made the supervisor kill the daemon. The mount's own commits changed the content version, which
started a drop of all pages under their old deadline; writing them back took longer than that. Under a valid lease a new version now drops nothing.

A file that another mount renames can have two node IDs, and so two page caches, on one mount. They take the lease from each other as two mounts do.

Measured on a busy host, one run each: three processes on one mount made 120 WAL commits in 4.4 s, before and after. In five runs on two mounts with
`synchronous=normal`, the second process got `SIGBUS` in three and finished in two, which started later; no acknowledged commit was lost.

## `stat` during a truncation

The earlier finding was that Linux 7.3 returns its own size during any truncation. So the first fix had the supervisor reload a size that
might be too large. Its test passed without it, and a minimal daemon showed no substitution at all: both had truncated downwards.
A matrix of 25 cases then showed the rule. The stored size is returned only while a truncation *extends* the file, and only if the reply is
larger. Raising the stored size before the reply suffices, and needs no privilege.

Two mounts truncated one file about 3,000 times while six threads called `stat`, once per row, at a load average of 150 to 375:

| Daemon | `stat` calls | Stale |
|---|---|---|
| 4b00084 | 19.8 million | 11 |
| Neither waits for truncating threads nor raises the size | 24.7 million | 1,315 |
| Waits only | 22.7 million | 4 |
| Raises only, with the reload | 23.5 million | 0 |
| Both, with the reload | 20.0 million | 0 |

The wait stays, because the reply to a truncation in progress overwrites a raised size.

# Decisions that stale attributes made

Figures are from the dev cluster on a shared 32-core host at a load average of 90 to 160. Kernel facts are from the
source of Linux 6.1.197, 6.12 and a later development tree.

## The times of a busy directory

Python keeps a listing until the directory's mtime changes. A busy directory's times were served for 500 ms without a lease,
so it missed 51 of 60 modules that another mount had saved.

Outside the owner's region, current times need a lease that every create recalls, or a trip. So a path walk must be told from
`stat`. The kernel sends the same `GETATTR` for both, and caches mode and times under one timeout.

| Option | Verdict (reasoned) |
|---|---|
| Lease the listing to everyone who walks | A save in an owned directory would cost 70 ms instead of 30. |
| Mount without `default_permissions`, so that a walk sends no `GETATTR` | The kernel would check no permission on a cached name, a FIFO or a socket. |
| Keep the mode cached and only the times invalid (`inval_mask`) | Every stored reply clears the mask, and 6.1 has no notification that sets part of it. |
| The number of the system call | Kept. It cannot tell `stat("busy/file")` from `stat("busy")`. |
| **`/proc/TID/stack`: `fuse_permission` or `fuse_getattr`** | Chosen for the rest. If it is unreadable or the names change, the answer is current and slower. |

From europe, while east saves in the directory without pause; p50 of three alternating runs:

| | Before | After |
|---|---|---|
| `stat` of a file in it, µs | 295, 227, 279 | 508, 501, 480 |
| `open` and `close` of that file, µs | 484, 341, 556 | 655, 526, 537 |
| `stat` of the directory | 96, 83, 80 µs, outdated | 74, 74, 74 ms |
| `stat` of a quiet directory, µs | 6, 4, 4 | 6, 5, 5 |
| East's save, ms | 36.0, 36.8, 36.1 | 36.2, 36.3, 35.8 |

glibc's `opendir` calls `fstat`, so listing another region's busy directory from C takes one more trip (reasoned).
A walk still leases the listing of a quiet directory, or the kernel could cache no path. The first create recalls that lease.

## The owner

`setattr_prepare` and `check_sticky` use the kernel's copy of the owner and never refresh it. Apply can refuse a former owner, but
the new owner's `EPERM` sends no request. The only request before the check is the `LOOKUP`, and only if the name has no timeout.

| Option | Verdict (reasoned) |
|---|---|
| Fetch the new owner before acknowledging the recall | Two mounts would wait for each other. A file without a lease gets no recall. |
| Expire the name only when the recall is for a `chown` | A write can end the lease first, and the `chown` then recalls nothing. |
| **Cache a name only while its inode is leased** | Chosen. An overwrite now also costs each reader one entry notification. |

`fchmod` on a descriptor from before the `chown` sends nothing at all before the check, so Linux still denies it to the new owner.

The set-ID bits were cleared only if the mount knew of them. An unprivileged write now always carries the request to clear them,
in the same log entry as its data.

## A new mtime, and then the old one

`kivo verify` once saw `stat` return a new mtime, and 39 ms later the old one, on one mount. A read is exempt from its own mount's recalls,
so it can return the new state before the kernel has been notified; the notification of attributes even queued behind those of
names. If an overlapping older reply was stored first, the kernel discards the newer one but still passes it to its caller.

1.9 million targeted reads had not reproduced it. Delaying the invalidation in virtual time shows the daemon's half every time; the kernel's half
is from the source. Narrowing the exemption was rejected, because a page drop waits for reads. Instead the daemon expires the
attributes itself before it answers, which waits for no request.

The same reading found that 6.1 stores the replies to `SETATTR`, `LINK` and `CREATE` with their timeouts even after a notification. They now get none.

## A chown that the kernel had not stored yet

With write leases, `kivo verify` saw a former owner's `open` succeed once. A `GETATTR` had waited for the commit of a local `chown`, and both were answered together.
The daemon counted the `SETATTR` as stored when it answered, so it neither reloaded the permissions nor checked the `OPEN`. The inferred rest: a write had made
the kernel discard the `GETATTR`, whose caller ran first. A unit test shows the daemon's half. Permissions now stay pending after a `SETATTR` too.

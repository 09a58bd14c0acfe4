# What the kernel does with its own copy of an inode

## Problem

The kernel discards the attributes of a reply if its copy of the inode changed after the request began: by another reply, a
notification or a write. `stat` reports the reply all the same, so this went unnoticed. But the permission check, `sendfile` and page faults
use the copy, however old it is. `kivo verify` found each of these once it checked them, without any fault.

## Permissions

2 of 10,800 opens were decided by an owner that had been replaced.

| Option | Result |
|---|---|
| No timeouts after a change, so that no notification discards a reply | Kept. It does not cover overlapping replies and writes. |
| Fail a doubtful `GETATTR` with `ESTALE`, so that the kernel walks the path again | No wrong decision in 40,162, but 40 calls failed: the kernel retries once, and a retry cannot be told from the next call. |
| Check again in `OPEN` | Kept for unprivileged mounts. It cannot undo a denial, and sees no directory. |
| **Hold the reply while the supervisor opens the node by handle and forces a `statx`, until the kernel's copy matches** | Chosen: no wrong decision and no error in 30,082. |

A steady local writer made the kernel discard all 16 attempts, so direct writes wait for a reload. One more wrong denial in about
600,000 followed a stall of 7 s; by reading, the note of the overlapping notification had been removed after 1 s.

Requests of user 0 skipped the reload, because no permission restricts root and the supervisor is root. But `fchmod` by *another* user checks
the copy that root's `fstat` left behind: 2 of 3,000 random programs got `EPERM` right after an `fstat` had shown the new owner. The first
guess was a race with a recall. It needs no race: the file had grown, and the daemon's own notification of the size, sent just before the
reply, raised `attr_version`. A test with that sequence failed at once.

Reloading for root whenever a reply may be discarded would add a request to `write`, `fchmod`, `stat`, as archivers issue them, and
another thread's notification can still follow the check (both reasoned). So the first `GETATTR` after *another mount* has changed the user or group
always reloads, for any caller. The supervisor is recognized by its thread ID.

## Sizes

A wrong assumption was that direct I/O frees a descriptor from the kernel's size. On Linux 7.3 `sendfile` uses the page cache even then (measured).
Readers saw appends end inside a record, got `SIGBUS`, and read old data after locking another file. The size is now raised for every reader,
and a lock refreshes every open file that has no lease. A signal at first cancelled that refresh.

The only way to set the size outside a reply is to store data at the end of the file. **That lost acknowledged data**: the
stored last byte overwrote what a mapping had written. A first fix wrote mappings back before the store, and made it worse by letting a blocked
store finish later (4 of 600 files). The kernel raises the size before it copies the data, so the store now has an invalid address.
It fails with `EFAULT` and changes no page. A size from before a local truncation is never raised after it.

Committing every append while the file is open for reading would be simpler, but limits a log that is opened with `O_RDWR` to one
write per round trip. So appends commit only once a reader has used the page cache, and its first `READ` raises the size.

## Truncation

`stat` beside a local truncation returned an older size, 11 times in about 2 million calls of a stress test. The first guess, a race inside the
truncation's reply, was wrong. A minimal daemon showed that during a truncation Linux 7.3 returns its own size, whatever the reply says.
`GETATTR` now waits until the truncating thread has left its call. Waiting after fetching the attributes gave 10 stale sizes in 870,000;
fetching them again after the wait gave none in 550,000.

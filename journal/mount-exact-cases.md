# The exact conditions of the mount's limits

The manual groups these cases by what a user sees, in [Limits of FUSE](../docs/reference/kernel-limits.md) and [Mounting](../docs/guide/mounting.md).
This entry keeps each case as of version 4, with its thresholds and the kernel function that causes it. [Caveats](caveats.md) has the evidence that they cannot be fixed.

## What the kernel leaves open

| Case | Effect | Reason |
|---|---|---|
| Daemon and supervisor are both frozen or both killed, or the connection is aborted by `umount -f` | Mappings and `sendfile` on descriptors that are already open keep the pages that were cached. Every other call waits or fails. | Pages have no timeout, and `fuse_dev_do_write` refuses notifications after an abort. |
| The machine or the calling thread stalls inside the kernel, between accepting a reply and storing it, for over 1 s; or for over 0.1 s, if the daemon cannot see the thread in `/proc` | The names and attributes of that reply are cached for up to 1 s. | The caller starts the timeout when it wakes, and the protocol has no absolute expiry. |
| Another mount renames a directory in which a process here works | `getcwd` and `..` give the old path, until the mount has followed the rename. | `d_path` and `follow_dotdot` send no request, and no notification moves an entry. |
| Another mount moves a directory that is in use here to another parent, while this mount is busy. Changes in its new parent count too if `/proc` hides the caller or the mount lacks `CAP_DAC_READ_SEARCH` | The new path can lead to a second inode of the kernel. | `__d_unalias` does not wait for the rename lock, and the `flock` of a directory sends no request. |
| Another mount saves a file that is open here, while a read here has locked its pages or this mount cannot get a lease | `sendfile`, mappings and asynchronous reads can end at the old size until that read ends, or for 0.5 s after a lease is available again. | `filemap_splice_read`, `filemap_fault` and `fuse_direct_IO` check the kernel's size, and send no request. The read may wait for the save. |
| A reader that uses the page cache is preempted inside the kernel, between finding the last page of a file and reading its size, while the size changes | That read returns the zeros that pad the page. | `filemap_read` and `filemap_splice_read` hold no lock on the page, and send no request. |
| Another mount truncates a file that is read here, while `fallocate` or an extending write through the page cache waits for the reader's page for over 1 s | `read` or `sendfile` fails with `EINTR`, and must be repeated. | The kernel accepts no size during those calls, and would serve zeros up to its old one. |
| From Linux 6.16: another mount truncates a file, and the fill of its last page then overlaps an append here | `read` or `sendfile` fails with `EINTR`, and must be repeated. A page fault or a hidden caller is served, and a read of that page can then rarely return its padding. | The appender waits for the page, and raises the size without a request as soon as the reader gets it. |
| A mount is detached from its supervisor's namespace, or unprivileged and may not search its root; `/proc` hides the caller; and another mount truncates the file | A read that overlaps an append can return zeros beyond the new end, and `lseek(SEEK_END)` the old size. | No notification lowers the size, so the supervisor must open the inode. |
| A truncation, `link` or change of attributes stalls inside the kernel for over 10 s, or through an outage or a restart of the daemon, while another mount extends a file that is mapped here | The mapping can briefly show zeros in place of the new data. They are not saved: `msync` fails, and the mapping gets `SIGBUS`. | `truncate_pagecache` runs after the reply, and zeroes whichever page is cached by then. |
| Before Linux 6.16, a write-back that is under way takes over 0.1 s to reach the daemon while another mount recalls the file | Its stores can be lost; `msync` then fails, and the mapping gets `SIGBUS`. | The kernel sends a copy of the page. Only `fsync` waits for it, behind calls that may wait for the recall. |
| A direct `read` fills a shared mapping of a file on the mount, and lasts over 1 s or starts while the same pages are written, mapped again or recalled. Or it is a thread's first one within 10 min of such an event, and its process has other threads, or its `readv` returns to a page after a segment in another | It fails with `EINTR`, and must be repeated. | `invalidate_inode_pages2_range` drops pinned pages, and no request says when a page was pinned. |
| Such a `read` is from another file system, and starts during a recall or outlasts its wait of 10 s | `msync` fails, and the mapping gets `SIGBUS`. | The daemon can only watch that read in `/proc`. |
| A direct read hides its buffer, in a process with such a mapping; it is a thread's first within 10 min after a dirty page there was dropped. Those are the reads of io_uring, an `io_submit` of over 1,024 requests, and a 32-bit program's vectored, asynchronous or split ones | The mount refuses it once. The kernel repeats a read of io_uring, unless it has passed it to a worker thread, which fails with `EAGAIN`. The others fail with `EINTR`. | `/proc` does not show its buffer. |
| A direct read into such a mapping is hidden; or it is from another file system, and is asynchronous, is shorter than about 1 ms or overlaps this mount's own write; or it hides its buffer or the mount lacks `CAP_SYS_ADMIN`, and its reply overlaps another `mmap` of the file, a `stat` that brings the kernel a smaller size or other permissions, or the expiry of the pages | The data that was read can be lost, without an error. | The daemon does not see that read, its buffer or its stack, and `fuse_file_mmap` and `fuse_change_attributes` drop pages without a request. |
| Before Linux 6.6, a thread stalls inside the kernel for over 0.1 s with a page locked, while another writes to that page and then stores to the same bytes | The store is lost; `msync` fails, and the mapping gets `SIGBUS`. | `fuse_send_write_pages` does not tell whether the write holds that lock itself. |
| The machine resumes from suspend | Cached names, attributes and pages are served until the daemon has revoked them. With a paused daemon, names and attributes last up to 1 s. | Timeouts count jiffies, which stop, and all processes are thawed together. |
| The daemon is paused while reads have locked about 4,000 pages of expired files | Pages behind them outlive their lease by about 0.2 s, until the supervisor has replaced the daemon. | A drop waits at each locked page, and each wait takes a thread. |
| An append is asynchronous or `/proc` hides its caller, and its buffers touch over 256 pages of memory, counted for each `writev` segment separately | Another mount's append can land between its parts. A `write` of up to 1,020 KiB is never split. | `fuse_direct_io` splits the call and marks no part as the last. |
| Before Linux 6.6, such a caller's append through an `O_RDWR` descriptor that got `O_APPEND` from `fcntl` stalls for over 1 s between its two requests | Another mount's append can land between the parts. | `fuse_perform_write` splits it at an uncached page, and marks no part as the last. |
| A mount without `CAP_DAC_READ_SEARCH` cannot reach an inode by its path, while other mounts change its permissions repeatedly | `fstat` of a directory, or a path through it, can fail with `ESTALE`, and a file's previous permissions can deny a call. | The kernel checks its old copy when it discards a reply; reloading that needs a descriptor. |
| Only an `O_PATH` descriptor, a bind mount or a working directory holds a removed inode | Opening a file fails with `ESTALE` until the next collection round, after about 10 s. From then on, calls on a directory do; on a kernel without `FUSE_NOTIFY_PRUNE`, also those on a file from before a restart of the daemon. | These send no request, so the daemon must evict a node to learn whether it is in use. |
| Another mount gives a file to a user, who then calls `fchmod`, `fchown` or `futimens` on a descriptor from before | `EPERM` for a directory or a write-only file, until any process on this mount opens it or calls `stat` or `fstat` on it. For a file that several mounts read, it lasts about a round trip. Calls by path succeed at once. | `setattr_prepare` checks the kernel's copy of the owner, and sends no request. |

## Failures of the processes

| Event | Effect |
|---|---|
| The daemon dies | The supervisor restarts it, and the bare directory never shows. The next daemon resumes its lock calls, and its lookups and other queries of metadata, unless that one dies too. The changes, `fsync`, `close` and direct reads that it was serving fail with `ECONNABORTED`. Calls wait up to 10 s for the new session, which opens once the old one is fenced, so no failed call takes effect after a later one. |
| | Descriptors of files with unsaved writes, descriptors with a lock, and listings in progress fail with `EIO`. Other descriptors keep working. Files with unsaved writes cannot be renamed or linked. |
| | If a lock was lost, every write, and every read of a file that was open then, fails with `EIO` until that lock is released. |
| The daemon is paused | Calls wait. When its lease ends, the supervisor drops the pages of open files, so `mmap` and `sendfile` wait too. The kernel refuses a reply that the pause has made late, and the daemon answers again. |
| The mount is cut off | Calls wait until the session ends, and then fail with `EIO`, also on cached descriptors. A mapping gets `SIGBUS`. The mount recovers by itself. |
| The machine is suspended | Leases and the session end as if it had been cut off. On resume, the daemon revokes the kernel's caches, and both processes drop the pages of open files. |
| The supervisor dies | The daemon drops the pages of open files, commits what it has buffered and exits. Calls fail with `ENOTCONN` until `kivo mount` runs again; it clears the dead mount. The CSI driver instead resumes the mount, also if both are killed. |
| Both are killed at once | Calls fail with `ENOTCONN`, unless a notification was waiting in the kernel for a call in progress. Linux then keeps the connection open, and calls hang until `kivo mount` runs again, which aborts it after 5 s, or until `umount -f`. |
| `kivo mount` runs again at the same mount point | It fences the previous mount's session. While a process that is visible in `/proc` has a file open that was locked on the dead mount, every change fails with `EIO`, and the log names that descriptor. |
| Unmount | Closed files are saved already. For files that are still open, whose `close` will fail, the daemon commits buffered writes for up to 5 s. It returns its leases and locks once the kernel's timeouts have expired, within 1.1 s. |

`umount` inspects the mount first, so on a cut-off mount it waits until the session ends. `fusermount3 -u` does not wait.
SIGINT or SIGTERM to the supervisor unmounts a busy mount, after its pages have been dropped. Prefer that to `umount -f`; see
what the kernel leaves open.

The daemon uses one processor until it needs 80% of a core, and then up to eight. `GOMAXPROCS` fixes the number.
Above 2,000 requests per second, on a host with idle processors, it polls for up to 60 µs before it sleeps.
With `CAP_SYS_NICE`, while it uses less than half a core and no file has a mapping lease, it gives the Go runtime's monitor thread a timer slack of 20 ms.

Shells ignore an error from `close`. The daemon logs each one and counts it in `kivo_mount_failed_closes_total`.
The `close` of a process that is killed meanwhile counts only if its commit fails.

## Nested mounts

A mount on a directory or file inside the volume survives handoffs, failures and restarts of the daemon. Linux detaches it if
a lookup of its path fails with most errors, so a lookup that the end of the session or the death of two daemons cuts short can fail with `ENOMEM`.
Linux also detaches it when another mount removes a name on its path, or renames one that this mount does not follow in time.

## Renamed directories

Linux moves its entry of a directory that another mount has renamed only when the new path is looked up. The mount does that itself for the
directories *in use*: the working directories of the processes that it can see, open directories, and their ancestors. `getcwd` and `..`
are right a few round trips after the rename. Until then, paths through the old parent wait, for at most 1 s, so the mounts below the directory move with it.

| Condition | Effect |
|---|---|
| A lookup of the old name overlaps the rename, or precedes the move while this mount has no lease or a local change holds the lock of a parent | The mounts below the directory are detached, and `getcwd` fails until the new path is looked up again, within seconds |
| Only a mount point, an `O_PATH` descriptor or a thread with a working directory of its own uses the directory | It is not followed. A lookup of the old path before one of the new path detaches the mounts below it |
| The directory gets another parent, while renames between directories or changes in its old parent keep this mount busy | The move waits until they pause. A program that looks up the new path first gets a second inode of the kernel, without the mounts below it, and `getcwd` fails in the first. Opening either fails with `ESTALE` while the other has a `flock` that `/proc/locks` shows. Otherwise each can be locked |

The mount finds working directories with one system call per process, when it has lost a directory's lease. A path through that directory's parent waits for this too.

## User namespaces

A container in a user namespace needs an ID-mapped mount, which Linux refuses with `EINVAL` unless the mount has `--idmap`. The
kernel then omits the caller from most requests, and the daemon reads it from three files in `/proc`, except for `read` and `write`.
A caller's mount must have the mapping of the caller's user namespace, as container runtimes arrange. The volume stores the IDs that
the container sees.

## Kernel caches

| Cache | Kept |
|---|---|
| Names, missing names, attributes | Up to 1 s, and never past the lease. Only subdirectories are cached in a directory that any mount is changing. A present name also needs a lease on its inode, and a kernel with `FUSE_EXPIRE_ONLY` (Debian's 6.1 has it). |
| Attributes of a directory under frequent or recurring writes | Not in the kernel. A path through it is checked from the daemon's lease on the permissions. Its `stat` asks a replica, which takes a round trip outside the owner's region. |
| Pages | While the file's content version is unchanged. It is compared at every open and attribute refresh, and for all open files at every lock. |
| Symbolic link targets | Until the kernel evicts the inode. |
| Listings | Not in the kernel. The daemon serves them from its leased cache, and fetches the attributes of the entries with them. The first `stat` of each entry then takes one request to the daemon. Of a changing directory it fetches only what changed. |

A writer on another mount waits until this kernel has dropped the name or attributes. If a local change holds the directory's
lock, that takes up to 1.1 s; `kivo_mount_lapsed_recalls_total` counts these cases.

A mount keeps a lease on each file that is open for reading, however often it changes. It acknowledges a recall only when it has the next lease,
and the kernel has dropped the old pages and has the new size. So a save of such a file takes up to one round trip of the reader longer,
and at most 1 s. An `open` of a file without a lease takes one too.

From Linux 6.6, `read` and `write` bypass the page cache on writable descriptors, and for a file that at its `open` is empty, open for writing on this mount,
being changed by another, or *resized*. A file is resized for good once it has been appended to, shortened (also by `O_TRUNC`), or extended after its first writer's `close`.
Each such call is a request, so replace a file that is read often by a `rename`.
Mappings and `sendfile` use it. While a file has a reader that uses the page cache, each append on the same mount commits
before `write` returns. A lock takes a round trip if the mount has a file open, other than only for appending, that is too busy for a lease.

## Smaller limits

- Inode numbers have 64 bits. `stat` and `readdir` fail with `EOVERFLOW` in a 32-bit program without large-file support; build it
  with `-D_FILE_OFFSET_BITS=64`. The kernel caches one number per inode for all callers, and shorter ones would collide.
- Where the kernel forwards `syncfs` and `sync`, they commit every buffered write, and so wait while the mount is cut off or paused.
- `inotify` reports local changes only. A watch on a file that another mount has unlinked ends when the file is collected.
  On a mount without `CAP_DAC_READ_SEARCH`, it keeps the file instead.
- The daemon tells a path through a busy directory from a `stat` of it by the caller's entries in `/proc`. Without `CAP_SYS_ADMIN` it recognizes
  only `openat` and the `*at` calls that change names, and for a caller that it cannot trace, none. The others cost as much as the `stat`.
- A call by path can fail with `ESTALE`, without effect, if it loses two races with other mounts' changes: Linux repeats it only once.
  Without `CAP_SYS_ADMIN` in the initial user namespace, one race suffices for a `mkdir`, `mknod`, `symlink`, `link` or `bind` onto a directory that another mount has moved.
- A rename of a cached name makes the kernel repeat the call. A restarted daemon expects such retries for a minute,
  and lets the kernel cache no existing name meanwhile.
- Mounts are tested on Linux 7.3, where pjdfstest (8,798 checks), fsx and fsstress pass.
  The mount tests also run on Linux 6.1. Mappings lists the features that a mount needs, and what differs before 6.6.

## Refused callers

A refused call fails with `EACCES`, and the daemon logs the remedy at most every 10 s. The lookup of a name that the kernel may have cached fails
with `ENOMEM` instead, because `EACCES` would detach the mounts on it. A refused caller can still use `statfs`, and `stat` on the root and on cached
names, which a container runtime needs for a bind mount. On a descriptor that it was given, `fstat`, `fsync`, `close` and the page cache work.

## Hidden callers

| Unknown | Rule |
|---|---|
| Groups and capabilities | The caller has only its user and primary group, also as root; with `--idmap`, neither. A change that needs more fails with `EACCES` or `EPERM`. So does a `chmod` that sets or keeps the set-group-ID bit of another group's file. Its writes clear that bit. |
| The flags of a write, and whether it called `ftruncate` | As for asynchronous calls. |
| Whether a lookup is for the target of a `rename` | After another mount has renamed or linked a file, its new name gets a separate kernel inode while the directory is locked. An `open` is then repeated, and fails with `ESTALE` if it loses a second race or goes through an `O_PATH` descriptor. A mount on that name is detached. |
| Signals | No signal ends a call other than a wait for a lock, not even `SIGKILL`. The call ends with the session at the latest. |
| Whether it called `chown` | `chown` to the user and group -1 keeps the set-ID bits. |

An unprivileged daemon sees the groups, capabilities and signals of every caller in its PID namespace. It sees the system calls of its own user's
processes, unless `kernel.yama.ptrace_scope` is above 0.

## Asynchronous writes

| Call | Result |
|---|---|
| A write through a descriptor with `O_APPEND` | It is appended. |
| The same with `RWF_NOAPPEND` | `EOPNOTSUPP` if its offset is below the cached size. It is appended otherwise, or if it starts where the last such write ended. |
| Another write, at an offset other than the cached size | It is written there. |
| A write at the cached size, which the file still has | It is written there, and no other mount can append in between. |
| A write at the cached size, after another mount has changed the size | `ESTALE`, without effect. The kernel gets the current size, so the call can be repeated; before Linux 6.6, an `O_RDWR` descriptor needs an `fstat` first. |
| The kernel's truncation after a failed write | It has no effect. |
| `IORING_OP_FTRUNCATE` | It works, because the daemon recognizes it by its kernel stack. |
| A hidden caller's `ftruncate` to the cached size | `ESTALE` if another mount has changed the size; repeat it after `fstat`. The refusal can recur if that `fstat` has waited 100 ms for the inode's lock. Otherwise it succeeds, and sets the mtime. |

If a `stat` on this mount lowers the cached size during such a write, after another mount's truncation, a write with `RWF_APPEND` can land at the
old size and leave a hole. An append of more than 1,020 KiB takes several requests, and another mount's append can land between them.

`ESTALE` needs two mounts that change one file's size at once, without a lock and without `O_APPEND`. That includes two that
rewrite it in place with `O_TRUNC`. The daemon logs these refusals at most every 10 s.

## Mappings

Linux reports neither `mmap` nor a store, and writes back whole pages. So while a file is open with `O_RDWR` on a mount, any of its pages may become dirty.

1. Those pages are filled only under the file's exclusive write lease. An `O_RDWR` open drops the pages from before that lease, and the first fill raises the kernel's size to the file's.
2. When another mount needs the lease, the daemon has the kernel write back and drop them. If any was dirty, it commits the mount's
   other files too, since a store may publish them. The next page fill takes the lease again.
3. A `write` that bypasses the page cache drops its pages before it returns. Write-back skips the bytes that were written since a page was filled.
4. Write-back of a page from an earlier lease, session or daemon fails. The file then has lost writes, and its mapping is refused.
5. A direct read into a mapping pins its pages, so writes and recalls wait for it. Mounting lists the reads that fail or are lost.

Mounts that only read a file through its pages take the lease from each other if they have it open with `O_RDWR`. Each change of
holder costs the lease's round trips and 10 to 35 ms. Open such a file with `O_RDONLY`.

## Kernel features

A mount refuses a kernel without `FUSE_POSIX_LOCKS`, `FUSE_FLOCK_LOCKS`, `FUSE_ATOMIC_O_TRUNC`, `FUSE_AUTO_INVAL_DATA`, `FUSE_MAX_PAGES`
or `FUSE_HANDLE_KILLPRIV_V2`, the last of which came in Linux 5.11. It also refuses if `fs.fuse.max_pages_limit` is below 1 MiB of pages.

| | With `FUSE_DIRECT_IO_ALLOW_MMAP` (Linux 6.6) | Without it (6.1) |
|---|---|---|
| `read` on `O_RDONLY` | Page cache, unless the file is changing or resized | Page cache |
| `read` and `write` on `O_RDWR` | Direct | Page cache, so `read` takes the write lease |
| `O_WRONLY` and `O_APPEND` | Direct | Direct; a shared mapping of `O_APPEND` fails with `ENODEV` |
| Appends after `fcntl` sets `O_APPEND` on `O_RDWR` | One request | Two requests if it crosses a page, which the daemon joins |

## Visibility

- Before `fsync` or `close`, a write or a create without `O_EXCL` is visible on its own mount, and may or may not be visible on others.
- Linux asks no daemon about a cached page, or about `sendfile`, a page fault or an asynchronous read beyond the size that it knows. So a save
  waits until each mount that has the file open for reading has updated its kernel. It does not wait for a mount that has lost its lease,
  as in a failover or a restart of its daemon, or for a page that a read in progress has locked. Those calls can then miss it briefly.
- A reader that uses the page cache can get zeros at the end of one page, if it is preempted inside Linux while the file's size changes. That concerns a read-only descriptor from
  before the file was first resized, every descriptor without `O_APPEND` before Linux 6.6, and `sendfile` on kernels where it ignores direct I/O, such as 7.3.
- After another mount's truncation, such a reader can fail with `EINTR` beside an append on its own mount. It can get those zeros instead if it is hidden, or the page is mapped.
- A read that overlaps a write in place may see a mixture of old and new data. Write a temporary file and rename it to
  replace a file atomically.
- ctime never decreases. That of a write is the time at which its commit was sent, up to one round trip before other mounts see it. Its mtime is that of the call.
  So an incremental backup that starts within a round trip of a save can miss it; let each one overlap the last by a second.
- `stat` commits the file's buffered data first, so `close` keeps the ctime that it has shown. It does not commit a truncation without data, whose commit then raises the ctime.
- A read that overlaps a truncation can end early at a page boundary, or continue there with later appends, as on a local disk.
  A read that fails after a cached page also ends early.
- After another mount's `chown`, Linux can deny the new owner `fchmod`, `fchown` and `futimens` on an older descriptor of a directory or a write-only file, until any process on that mount opens the file or calls `stat` or `fstat` on it.
- After another mount's rename of a directory, `getcwd` and `..` give the old path until the kernel has followed it,
  usually within 0.3 s. Linux can detach the mounts below it.
- A listing has every entry that did not change while it ran, exactly once. It is not a snapshot of the others.
- One FUSE request refers to at most 256 pages of the caller's memory, so a `writev` segment counts once for each page that it
  touches. Linux splits a larger append and marks no part as the last. The daemon joins the parts of a call of up to 4 MiB. Another mount's append can land between
  those of a larger call, of one from io_uring, AIO or a hidden caller, and of any on a nearly full volume.
- Linux omits the flags of a write of io_uring or AIO. One that could be an append at an outdated size fails with `ESTALE`,
  and `RWF_NOAPPEND` on an `O_APPEND` descriptor fails with `EOPNOTSUPP` below the size that the kernel has cached. At or beyond that size,
  or where the last such append ended, the flag is ignored and the data is appended. A mount with `--allow-hidden-callers` has further limits:
  a hidden caller's lookup can detach or miss a nested mount, and its `open` can fail with `ESTALE`.
- If another mount truncates a file during an `RWF_APPEND` write of io_uring or AIO, that write can land at the old size and leave a hole.
- A page that `sendfile` or `splice` has put in a pipe is not a copy, so a later truncation can zero it there, as on a local disk.
- After an `O_APPEND` write, the descriptor's offset need not be where the record landed.

## Calls under a lost lock

| Under a lost lock | Result |
|---|---|
| Any change, of any file | `EIO`; stores to a mapping never land |
| `read`, `sendfile` or `fstat` of the locked file, or of any file that was open on the mount at the loss | `EIO`; `SIGBUS` in a mapping |
| Calls by the path of such a file | `ENOMEM` or `EIO`; after an `EIO`, Linux would detach a mount on a cached name |
| Reading other files and directories | works, without the lock's protection |
| Locking again through the same owner | `EIO` |
| Unlocking, or closing the last descriptor | releases the lock, and returns `EIO` |

## Mounts of the CSI driver

A published target is the volume or refuses writes. The node's directory below each mount is immutable, also for root, until it is
unpublished. On a file system without that flag, a read-only `kivo-placeholder` mount covers the directory instead.
To delete a pod's directory on a node that no longer runs the driver, unmount the target and run `chattr -i` on it.

The driver holds duplicates of each mount's descriptors, and takes them again when it restarts. That needs `CAP_SYS_PTRACE`.

| Event | Effect |
|---|---|
| The daemon, the supervisor or both are killed or terminated | The driver starts a new supervisor on the same connection. Containers keep running, and see what they would if the daemon died. Calls that reach a daemon while it exits can fail. |
| The supervisor dies while the driver is not running, or the mount is aborted | Calls fail with `ENOTCONN`. The kubelet publishes each volume periodically, which replaces the mount once the cluster answers. |
| The cluster resumes from an old disk | Calls fail with `EIO`, and the next publish replaces the mount if the volume still exists. |
| A new cluster restores a backup | The claims' directories return with their markers. Give the driver the new credentials, restart it, and replace the pods. |
| The mount is paused or cut off | It stays, and recovers by itself. |

A running container never gets a replaced mount, whatever its `mountPropagation`. It must restart, so give it a liveness probe that
reads a file in the volume. A `subPath` stays dead until the pod is replaced.

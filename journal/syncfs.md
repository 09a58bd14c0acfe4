# syncfs

A write was lost although `syncfs` had returned 0 before the daemon was killed. The daemon never got a request.

## What Linux does

`fuse_sync_fs` in `fs/fuse/inode.c` returns 0 without a request if `fc->sync_fs` is clear.

| Kernel | Sets `fc->sync_fs` for | Evidence |
|---|---|---|
| 6.1 | virtiofs only | Debian's source: the test is at `inode.c:672`, and the only assignment of true at `virtio_fs.c:1537` |
| 6.12 | virtiofs only | Debian's source: `inode.c:730`, `virtio_fs.c:1789` |
| 6.18 to 7.3 | also `fuseblk` | libfuse's pull request 1430 names 6.18. The patch below describes the state before it. On 7.3, `FUSE_INIT` has protocol 7.46 and no flag above bit 42, and the runs below agree. The source of 7.3 was not at hand. |
| With `FUSE_HAS_SYNCFS` | also a daemon that asks, if `/dev/fuse` was opened with `CAP_SYS_ADMIN` | The patch "fuse: allow FUSE_SYNCFS for privileged userspace servers", which the FUSE maintainer applied |

The flag was posted as bit 43. Later patches against the maintainer's tree show it as bit 44, in protocol 7.47.

## Decision

The mount asks for bit 44 and serves `FUSE_SYNCFS`. No kernel with the flag was available, so the negotiation has not run. The
handler was run on 7.3 with a build that mounted as `fuseblk` on a loop device: write, `syncfs`, `SIGKILL` of the daemon, and a
read in another region.

| Mount type | `syncfs` took | Writes kept |
|---|---|---|
| `fuse` | under 1 ms | 0 of 3 |
| `fuseblk` | 34 to 62 ms, on a busy host | 3 of 3; without `syncfs`, 0 of 2 |

Mounting as `fuseblk` was rejected. Every mount would need a loop device, which containers lack, and would appear to be a local disk.
It would not help on 6.1 or 6.12 either.

## Second attempt: `fuseblk` on a loop device

[The patch](syncfs-fuseblk.patch) applies to d137f2c, and with it `regression/mount/syncfs_saves_nothing.py` passes on 7.3. The condition for
adopting it was that a paused or cut-off mount can still be unmounted. Each row ran once on 7.3, with an idle mount; the times include the start of Python.

| State | Action | `fuse` | `fuseblk` |
|---|---|---|---|
| Daemon paused | `umount2(0)` | 0.17 s | blocked, and survived `SIGKILL` |
| Daemon paused | `umount2(MNT_DETACH)`, as in `fusermount3 -uz` | 0.17 s | blocked, and survived `SIGKILL` |
| Daemon paused | exit of the last process in a detached mount | at once | blocked in `do_exit` |
| Daemon paused | `umount2(MNT_FORCE \| MNT_DETACH)` | 0.12 s | 0.17 s |
| Cut off | `umount2(0)` | 0.12 s | 0.12 s |

Each blocked call returned only when the daemon was resumed, after 3.5 s. Its stack was `cleanup_mnt`, `fuse_kill_sb_blk`, `fuse_conn_destroy`,
`request_wait_answer`. **`fuse_conn_destroy` decides it:** a `fuseblk` connection sends `FUSE_DESTROY` as a forced request, which no signal ends.
By then the mount has no path, so `umount -f` cannot help. A container that exits last would hang its runtime.

Rejected. The other conditions (hosts without loop devices, 900 mounts, leaked devices) were therefore not tried. The mount table showed
`fuseblk.kivo` on `/dev/loop0`, which loses the path of the configuration. The limit stays in `docs/semantics.md` until a kernel has `FUSE_HAS_SYNCFS`.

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

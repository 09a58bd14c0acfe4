# A CSI target is the volume or refuses writes

## Problem

Linux aborts a FUSE connection at its last descriptor (`fuse_dev_release`). When a supervisor died, its containers got `ENOTCONN` until they
restarted, and with both processes killed their mappings kept old pages. Worse, the driver unmounted the dead mount before it mounted again.
In a partition that left a plain directory of the node. From the kubelet's source (1.34.3): `markVolumeErrorState` leaves a mounted volume
mounted, so a container can restart on that directory, and its uploads miss the volume without an error.

## The target

| Option | Result |
|---|---|
| Mode 0 on the directory | Root ignores it. |
| A new mount on top of the dead one | Tried before: [a read-only volume became writable](bug-csi-read-only-volume.md). |
| `MOVE_MOUNT_BENEATH` | Needs Linux 6.5. Not tried. |
| A read-only tmpfs below the mount | Works on any file system, but ends with a reboot, and cannot be put below a running mount. It is the fallback. |
| **`FS_IMMUTABLE_FL`** | Root gets `EPERM`. `open_tree` of the parent reaches the directory below a running mount, so mounts of d137f2c get it at their next publish. |

An empty directory that refuses writes is still a bad place to start a container: it reads no files, and stays there. So the supervisor of a CSI mount
never unmounts, a dead mount stays until the cluster answers, and the next supervisor removes it just before `mount(2)`. The flag covers that
moment, an operator's `umount`, and a reboot.

After a final gRPC code the kubelet deletes `vol_data.json`, without which it cannot unpublish. A failed mount therefore returns `UNAVAILABLE`,
except on a first publish, which removes everything and can return `NOT_FOUND`.

## The connection

The driver duplicates the supervisor's descriptors with `pidfd_getfd`, and starts a successor on them. A socket on which the supervisor passes
them would need no `CAP_SYS_PTRACE`, but a paused supervisor could not answer a restarted driver. A third process per mount would die with the
other two when their cgroup is killed.

- **The successor runs its predecessor's executable**, through a descriptor. The driver's own would need a table layout that is stable across releases.
  A mount of d137f2c has no such code, so the driver holds nothing of it: a held connection without a successor would hang its callers.
- **A pidfd alone does not report the death.** On Linux 6.1 a killed supervisor keeps a thread in a page drop until a READ is answered, which only the
  successor can do. The driver also reads `/proc/PID/stat`, and the successor waits only for threads that could still take a request or write a record.
- **The old daemon is stopped, not killed,** so it commits its buffered writes. It registers by a byte lock and then checks its parent; the successor claims
  the table and then lists the locks. So a daemon that was just starting cannot serve beside the next one.
- `os.NewFile` adds a non-blocking descriptor to the poller, so every request would wake up the driver. It holds plain integers.

| Measured on 7.3, at a load average of 60 to 80 on 32 cores | Result |
|---|---|
| From `SIGKILL` of both processes to the next save, 4 runs | 2.5 to 2.9 s, without an error |
| From `SIGKILL` of the supervisor, 3 runs | 0.4 s; calls failed while the daemon exited |
| CPU time of the driver with 20 idle mounts, each polled every 100 ms | 81 ms per second |
| The same every 500 ms, all at the same instant (chosen) | 7 ms per second |
| Descriptors in the driver | 6 per mount |

## What remains

A mount from plain `kivo mount` has no third process. With both of its processes killed, `fuse_dev_release` aborts the connection, nothing can send a
notification, and a mapping keeps its pages (`regression/mount/mapping_outlives_killed_mount.py`). The same holds for a CSI mount while the driver
is not running. No kubelet has run any of this.

# A mount that was killed during a notification could not be replaced

- Found by: the list of documented limits.
- Symptom: with both processes killed, calls hung, and so did the next `kivo mount`, in `statfs`.
- Cause: a notification waits uninterruptibly for a lock that a request holds. Its thread keeps the device open, and `fuse_dev_release` aborts the connection
  only for the last descriptor. On 7.3 the stack shows a killable page drop, and the hang did not reproduce.
- Fix: each daemon holds a POSIX lock on the lock record, whose `flock` lasts as long as any thread of the mount. If only the `flock` is held for 5 s,
  `kivo mount` and the CSI plugin's next publication abort the connection. A `statfs` that the abort itself ends is now repeated; it had failed a remount just after a kill.
- Test: `TestMountReplacesOneKilledInANotification`, on Linux 6.1. The unprivileged abort and the plugin's call have no test.
- Cost (reasoned): such a remount takes 5 s. It also aborts a mount whose supervisor is paused without a daemon for that long.
- No fix exists for the calls before that remount: only a live process can answer or abort, and whatever kills two processes can kill a third.
  A daemon that is killed in its own page drop, after its supervisor, keeps both locks, and still needs `umount -f`.

# A daemon's death failed listings and direct reads

A review of the documented caveats found that no attempt had been made at these. Neither call loses anything with the daemon.

- **Invariant.** A daemon's death fails only calls whose data it lost.
- **Listings** failed with `EIO`, because an offset refers to a name prefix that only the daemon had. `prefixStore` now mirrors the prefixes in the supervisor's table.
  An offset with a hash of its prefix would need no table, but a collision would skip names, and `rm -r` deletes the names from which to recover it. It was not built.
- **Direct reads** failed with `ECONNABORTED`, because their buffer may be a shared mapping whose pages the restart drops. The next daemon now resumes the request,
  and fails it only if `/proc` does not rule that out.
- **Tests.** `mount/killed_daemon_fails_listing`, `mount/killed_daemon_fails_direct_read`, `TestNextDaemonDecodesMirroredOffsetsAndReusesNoNumber`.
- **Cost.** One slot of 272 bytes per prefix of an open directory, at most 17 MiB per mount. No system call or round trip, except for a resumed read.

## Still open

No attempt was made at these.

- An `fsync` or `close` in progress fails even without unsaved writes. The dead daemon may have consumed the error of a loss or of a lost lock, so a repeated
  request could succeed wrongly. It would have to mark the request before that step.
- Nothing replaces the supervisor of a plain mount (`mount/killed_supervisor_ends_mount`), and with both processes killed a mapping keeps its pages
  (`mount/mapping_outlives_killed_mount`). A [standby](csi-standby.md) in a third process would solve both.

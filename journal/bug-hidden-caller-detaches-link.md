# A hidden caller detached the mount on a hard link

- Found by: an independent test of the mount. It was listed as a limit of `--allow-hidden-callers`.
- Symptom: at any time after a daemon restart, a hidden caller's `O_EXCL` on a hard-linked file detached the file that was mounted on it.
- Cause: the call holds the directory's lock like a rename, and the new daemon had no proof that no rename held another name of the file. So it got a second node.
- Invariant: the proof that needs a free lock is made before the lookup that needs it.
- Fix: with hidden callers, the daemon probes the directories of a file's names once their timeouts have ended. It marks them in the supervisor's table, so
  that the next daemon probes them 2 s after its start.
- Test: `mount/hidden_caller_detaches_mount_on_hard_link`, which was a limit, and now waits for the next daemon and then for 6 s. Before, it waited 3 s from the kill.
- Cost: 8 bytes per node in the supervisor's table, and at most two probes per second and such directory.
- Left open: the time before that probe (`mount/hidden_caller_detaches_mount_right_after_restart`). The kernel can then take a source from its cache without a request,
  so the same requests come from a rename that another mount has won. Its own node would give that rename two winners.

# The supervisor followed an outdated path

- Found by: an independent test of [the moves on a busy mount](bug-busy-mount-splits-directory.md), which caused it.
- Symptom: another mount moved an open directory and moved it back. A busy mount detached the mount nested in it, in 8 of 8 rounds.
- Cause (inferred): the supervisor's rename waited for the lock, and then moved the entry to a name that was absent again. Its walk of that name invalidated the entry.
- Invariant: a correction whose path is outdated changes no entry.
- Fix: that rename is deleted. A walk can be outdated without it too, so a lookup of a walk that finds another result than the walk expects fails with `ErrRevalidation`, which keeps the entry. The watcher then starts again.
- Test: `mount/directory_moved_back_loses_nested_mount`.
- Cost: no request.
- Left open: `mount/exchanged_directories_lose_nested_mount`, which version 4 has too. After a remote `RENAME_EXCHANGE`, the lookup of either name invalidates the entry of the other directory.
  A fix needs a rename by the supervisor through a third name; it was not built.

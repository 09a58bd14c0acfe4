# Limits of a mount that Linux imposes

**Since.** This is the state of version 3. Version 4 [refuses hidden callers](hidden-callers.md) by default, and
[follows renamed directories](directories-in-use.md). Most scripts of hidden callers were deleted; `regression/limits.txt` has the current limits.

Each was checked against Debian's source of Linux 6.12. Scripts are in `regression/mount` unless they name an area, and are expected to fail.

## Failed attempts

| Limit | Attempt | Result | Script |
|---|---|---|---|
| `syncfs` saves nothing: `fuse_sync_fs` sends no request ([more](syncfs.md)) | Keep a dirty page, so that `syncfs` waits for its write-back | On 7.3 it returned 0 after 1 ms, with the daemon paused. 6.12 writes back a copy of the page. | `syncfs_saves_nothing` |
| A moved directory has two nodes, each with its own `flock`: `__d_unalias` only tries the rename lock | Refuse to open one node while the other is open | Plain listings got `ESTALE`; `TestNodeIdentityForInvisibleCallers` failed 3 of 3. A local rename by the supervisor, with invented replies, would wait for the lock; it was [built and undone](bug-busy-mount-splits-directory.md). | `busy_mount_splits_moved_directory` |
| A hidden caller's `O_PATH` descriptor or bind mount of a renamed file has a second node | Answer its lookup with `ESTALE` | The script passed, but a rename whose retry was spent failed with `ESTALE`, in 1 of 3 runs of `TestReusedNamesOfInvisibleCallers`. | `hidden_path_descriptor_of_renamed_file_is_stale` |

The last two attempts ran in one build, so which failure belongs to which is inferred.

## No daemon can fix these

| Limit | Reason | Script |
|---|---|---|
| `ESTALE` after two lost races | Only that error makes the kernel check a path again, and `do_filp_open` repeats the walk once. The mount also [spends that retry by choice](bug-hidden-open-loses-two-races.md), which this does not cover. | `busy_mount_splits_moved_directory --locked` |
| A directory's `flock` is local to a mount | `fuse_dir_operations` has no `flock` ([more](bug-directory-flock.md)). | `leads/directory_flock_has_two_holders` |
| `getcwd` keeps an old path | It sends no request ([more](bug-moved-directory.md)). | `programs/getcwd_names_other_directory_after_swap` |
| Pages outlive both processes | A load from a mapped page does not enter the kernel. Only a notification unmaps it, and that needs a running process. | `mapping_outlives_killed_mount` |
| Pages behind thousands of locked ones outlive a paused daemon's lease | A drop waits at each locked page, and only the daemon's reply or death unlocks it. | none |
| A second mount's mapping is refused late | `fuse_file_mmap` sends no request. It refuses shared mappings only for all direct descriptors of a connection. | `second_mapping_is_refused_late` |
| A failed lookup reports `ENOMEM` | `fuse_dentry_revalidate` invalidates the entry, and so detaches mounts, for every error but `ENOMEM` and `EINTR`. | `failed_lookup_reports_enomem` |
| A handled signal ends a hidden caller's query after 35 s | `request_wait_answer` sends one INTERRUPT, without the signal, and then waits uninterruptibly. Without the bound, a killed process stays for as long as a shard is stopped. | `handled_signal_interrupts_hidden_caller` |
| A hidden caller's groups and capabilities are unknown | The header has one user, one group, and a PID that is 0 outside the daemon's namespace. | none |
| A stall after a reply extends its timeout | `fuse_time_to_jiffies` adds the timeout to the time at which the caller runs. Only timeouts of 0 avoid that, at a request for each component of each path. | none |
| Caches are served just after a resume | Those timeouts count jiffies, and `thaw_processes` wakes all tasks in one pass. | none |
| A pause that a hypervisor hides | Every clock of the machine is as without the pause. Only a round trip for each call would tell, and a mapped page makes no call. | none |
| Renames between directories wait for each other | `lock_rename` takes one mutex per mount before any request ([more](bug-serialized-renames.md)). | none |

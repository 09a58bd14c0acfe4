# The first write waits for the create

**Problem.** With [accepted creates](accepted-creates.md), a write could succeed on a create that was then lost. [Restoration, placeholders, lost names and the superseded rule](lost-creates.md)
hid that from programs that ignore `close`. Every independent test of them found another bug, and a placeholder made one mount [disagree with all others](bug-mounts-disagree.md) for good.

**Invariant.** No change of a file succeeds before its create is durable. `applyChange` enforces it: a change behind an uncommitted create is sent at once, and returns at that commit.
A lost create has then had no successful write, so nothing needs to remember it. The client's side of all four mechanisms is deleted.

## Options

Round trips per save, from medians of a prototype at a round trip of 200 ms.

| Save | Version 4 | First write waits | Acceptance off |
|---|---|---|---|
| One write of 20 or 200 KB; PHP's `file_put_contents`, Python's `write_bytes` | 1 | 1 | 2 |
| 2 or 20 writes; one of 2 MiB; write, `fchmod` and `futimens` | 1 | 2 | 2 |
| Write, `close`, `rename` | 2 | 2 | 3 |
| `cp`, `cat >` or `tar`, per file | 2 | 2 | 2 |
| Reads beside creates in their directory: median; creates/s | 5 ms; 104 | 9 ms; 106 | 698 ms; 14 |

A save of several writes costs one more log entry. It cannot take one trip under the invariant, since the second write begins after a commit. `scripts/save_times.py` times both kinds.

The response to a create also waits for the confirmations of other regions, which the write does not need. So the replica reports the commit by a second acceptance.
With trips of 100 and 400 ms and a distant reader of the listing, two writes took 814 ms without it, 511 ms with it, and 407 ms with acceptance off.

## Versions

The apply rules of version 4 stay for its logs, and end at version 5. The flag that allows an acceptance before the commit has a new field number. So an old mount gets none from a new node,
and its writes cannot succeed early; a new mount gets none from an old node, which lacks the second acceptance. Both cost a round trip per save until the upgrade ends.
A version 5 log answers an old mount's mark of an absent file with `EIDRM`, on which that mount shows no placeholder.

## What stays open

The closures below were weighed by reasoning. The first and the fifth were [built later in a narrower form](bug-ignored-error-publishes-a-part.md).

| Script | Closure | Why not |
|---|---|---|
| `ignored_write_error_publishes_a_part`: the only write is made by `fclose`, whose error the program ignores. It then appends to the name and renames it | Remember the name, and refuse or mark the next create without `O_TRUNC` | A program that saw the error and starts again makes the same system calls. Linux sends no `unlink` for an absent name, so it could not clear the record. `lost_create_leaves_no_file` requires that retry. Another mount's append would not be covered |
| | Leave a marked file | That is restoration |
| | Acceptance off | Closes it, at the cost in the table |
| `late_move_through_bind_mount_replaces_file`: a copy after `EXDEV`, over 20 s after an ignored `close` | A longer refusal | `EXDEV` sends no request, so the copy's `open` equals that of any reader, which must succeed within 30 s |
| | Refuse the `O_TRUNC` of the destination to a process that has the incomplete file open | A guess about the caller, as [version 3 made](first-save-rule.md). It fails unrelated saves of a threaded server |
| | Unlink the incomplete file | Its write has succeeded, so an absent name gives the first row's bug to every program that ignores `close` |
| `racing_writer_fails_after_short_partition`: another region creates the name during a partition of over 3 s | Move the descriptor to the other file | The kernel and `fstat` keep the first inode number. That [lost data before](bug-buffered-creates.md). The error now comes from the write itself, which was called without a quorum |

An independent test of the change found a third case, `directory_move_outlasts_read_refusal`: the copy after a directory's refused rename can take over 20 s to reach the file.
Not tried yet: refusing the file without a time limit only to the thread whose rename was refused. The change stays, since a mount that disagrees with all others for good was worse.

A loop of refused renames keeps its file unreadable on that mount, because each may be followed by a copy.

## Replaced scripts

These needed a write that succeeds on an uncommitted create. They now returned before their assertion, asserted nothing of the create, or stopped with an error. The replacements
require that `open` returns and that the write fails, and then compare all mounts. If an `open` waits for its commit, they start again, and end with `ERROR` after three attempts.

| Deleted from `regression/creates` | Fault | Replacement |
|---|---|---|
| `append_after_lost_create_publishes_a_part`, `listing_omits_lost_create_and_a_part_is_published`, `lost_create_looks_absent_and_a_part_is_published`, `retry_after_lost_create_fails_rename` | A partition ends the session | `lost_create_leaves_no_file`: `untouched`, and the retry in every directory |
| `unrelated_removal_lets_listing_omit_lost_create` | And another name is removed | Its `other_removal` |
| `find_skips_directory_placeholder`, `removed_directory_drops_mark_of_lost_create`, `removed_directory_hides_lost_create`, `second_lost_create_of_a_name_drops_the_first`, `unlinked_placeholder_returns` | And the directories are removed | Its `removed0` and `removed1`, and the restart of the daemon |
| `archivers_skip_placeholder` | And the directory is made again | Its `replaced`, and `kivo sync --delete` |
| `files_quota_hides_lost_create` | And a quota is reached | Its `quota` |
| `subdirectory_mount_omits_placeholder`, `tenant_mount_restores_no_lost_create` | On such a mount | Its `subdirectory` and `tenant` |
| `lost_create_outlives_its_daemon` | The daemon and its node die | `lost_create_dies_with_its_daemon` |

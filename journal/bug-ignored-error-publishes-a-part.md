# An ignored error published a part of a file

- **Found by** the prototype of [the first write's wait](first-write.md), and an independent test of it. Version 4 prevented all three cases, by mechanisms that made [mounts disagree](bug-mounts-disagree.md).
- **Symptom.** `shutil.move` copied a file that had lost writes over a saved one, or into a published tree, once the 20 s refusal to read it had ended.
  After a lost create whose only write was made by `fclose`, an append and a `rename` published the second part alone.
- **Constraint.** Every lookup, listing and read must agree with other mounts. So only a change may fail.

## The late copy

- **Cause.** The only protection was at the source's `open`. No rule there can work: `file_with_content_is_unreadable_after_loss` and `late_move_through_bind_mount_replaces_file`
  send the same requests from the same thread up to that `open`, and the first requires it to succeed.
- **Aim,** which [only some programs meet](bug-late-copy-by-common-programs.md). On its mount, a file that lost writes before its first save replaces no saved data by a copy, as it cannot by `rename`. Its first copy to a new file fails too.
- **Fix.** `checkCopyDestination` refuses the destination's `open`: the same thread's next one, while the source is open, if it creates or truncates. It has no timer.
  A copy to a new file fails only once, since `cp -r` would otherwise fail on that mount for good. That suffices to keep a move from deleting its source.
- **It is a pattern of calls, and no proof.** It only adds refusals. A thread that is not copying gets one false `EIO`. It misses a destination outside the mount, a copy across threads,
  and a program that closes the source first. The 20 s refusal stays for those. `programs/late_move_out_of_volume_replaces_file` is expected to fail.
- **Rejected,** by reasoning: refusing the source for good to the thread whose `rename` failed. A long-lived worker would disagree with other mounts, and `EXDEV` sends no request.

## The append after a lost create

- **Cause.** Nothing recorded the name, so the append created a new file.
- **Invariant.** A create that may continue lost content does not succeed before one such create has reported the loss.
- **Fix.** `checkLostCreate`. The daemon remembers the name in memory, and no read shows it. Unlike the marks of version 4, the refusal leaves nothing behind, so a second attempt works.
- **Changed tests.** A program that saw the error and starts again by an append makes the same calls, so it gets one more `EIO`. `lost_create_leaves_no_file` and
  `TestNoChangeSucceedsOnALostCreate` required that first append to succeed. They now require it to fail, and the second to succeed.
- **After a daemon restart,** the name was forgotten. The slot of the lost file now keeps a hash of it until a create has been refused. A create that has committed after all refuses nothing, since its file has the mark.
  `lost_create_leaves_no_file` required the first append after the restart to succeed, and now requires one `EIO` there too. That costs 8 bytes per slot, and a hash per accepted create.
- **Open.** Another mount does not know the name: `creates/ignored_write_error_publishes_a_part_elsewhere`. A mount that is cut off cannot tell the others, so only turning acceptance off closes that.

### The attempt for other mounts

[The patch](bug-ignored-error-publishes-a-part.patch) applies to 99b50fae. After the heal, the mark of the lost file carries its name, and the shard marks the file that continues it, as version 4 did.

| Script, one run each | Result with the patch |
|---|---|
| `ignored_write_error_publishes_a_part_elsewhere` | Passes |
| `lost_create_leaves_no_file` | Fails: a program that has seen the error and starts again gets `EIO` from `rename`, until it truncates or removes its complete file |

It was not merged. It trades an error of programs that ignore `fclose` for one of correct programs, and by reasoning still misses a `rename` before the heal. Refusing one create on any mount instead would allow the retry,
but fail an `open` on a healthy mount, such as the next append to a log, at any later time.

## Tests and cost

`programs/late_move_through_bind_mount_replaces_file`, `programs/directory_move_outlasts_read_refusal`, `creates/ignored_write_error_publishes_a_part`, and `TestCopyOfUnsavedFileIsRefusedWithoutATimeLimit`.
Without a loss, an open costs up to three atomic loads, and no round trip or log entry. The check of a copy from a file with a loss takes one commit.

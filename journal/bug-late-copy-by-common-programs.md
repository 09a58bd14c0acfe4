# `cp -f`, rsync and Node copy an incomplete file over a saved one (open)

- **Found by** an independent test of [the refusal of late copies](bug-ignored-error-publishes-a-part.md).
- **Symptom.** A daemon died, and a program ignored the failed `close` of a new file. 25 s later each of the three emptied a saved file, with status 0.
- **Cause.** The refusal to read the source had ended, and `checkCopyDestination` knows only one pattern of calls. `cp -f` unlinks a destination that it cannot open,
  Node truncates with `ftruncate`, and rsync reads and writes in two processes. Version 4 refused the source for good, so [its mounts disagreed](bug-mounts-disagree.md).
- **Test.** `programs/late_copy_by_common_programs_replaces_file` is expected to fail. It imitates rsync and Node, which CI lacks.

## The attempt: a rule on the file

The first reader of a never saved file fails, however late. Later ones succeed once the 20 s have passed, so no mount disagrees for good.
[The patch](bug-late-copy-by-common-programs.patch) applies to 3e16a3a5.

| Script | Without the patch | With it |
|---|---|---|
| `programs/late_copy_by_common_programs_replaces_file` | fails | passes 5 of 5 |
| `programs/late_move_out_of_volume_replaces_file` | fails | passes 5 of 5 |
| `creates/written_file_exists_after_faults` | passes | fails in its one run: a listed file gives `EIO` on one mount, 30 s after the last fault |

It was not merged, because it breaks the promise that every mount then reads every listed file. Any reader, such as a backup, would also use up the one error.

## Why no rule keeps both promises

rsync's sender opens and reads the source, as every reader does. Its receiver saves a temporary file and renames it, as every save does.
The read must succeed, and nothing ties the save to it. Removing the incomplete file from all mounts would break a third promise: a file with a successful write exists.

So the pattern stays, although it is a guess about the caller. Without it, plain `cp`, PHP and Python would replace the saved file too.
It was not extended to `ftruncate` and `unlink`: that would refuse more unrelated calls, and still miss rsync.

## Changing the file instead of its readers

These were checked against the promises, and not built. Each acts on a file that was created and never saved, and that no other session has opened or changed.

| Design | Why not |
|---|---|
| One conditional entry removes or renames the file | No acknowledged save disappears, but promise 7 breaks. Both scripts create with `O_EXCL`, which is durable when it returns. A lock file or a claimed job whose content was lost would get a second winner while the first still runs |
| The same, without `O_EXCL` | The create is durable by its first successful write. A program that ignores `close` and appends the next part would create an unmarked file, and [publish that part](lost-creates.md), where its `rename` fails today |
| The first write to an empty file waits for its commit | It would pass both scripts, which write once, and protect no file of two writes |
| Every write before the first save waits for its commit | Nothing can then be lost unseen, but a new file grows by one write per round trip |

One design remains untried: do not lose the writes. The supervisor would hold the buffers of such a file, and the next session would commit them if no other one has changed it.
That makes the copy complete after a daemon's death or a partition. It does not help after a full volume, or a program that ignores a failed `write`.

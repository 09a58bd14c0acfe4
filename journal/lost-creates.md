# Lost creates

This is the design of version 4. Version 5 [replaced it](first-write.md), and most of its scripts.

**Problem.** [Accepted creates](accepted-creates.md) reached the floor of a save, and were turned off because an independent test found three failures, each with one partition.

| Script in `regression/creates` | Trigger | Result |
|---|---|---|
| `rename_after_lost_create_succeeds` | Europe is cut off for 3 s, and east opens the same new name | PHP ignores the failed `close`, and renames east's empty file over a saved one |
| `append_after_lost_create_publishes_a_part` | Europe is cut off until its session ends | A later append creates an unmarked file, and a `rename` publishes that part alone |
| `racing_appender_fails_after_short_partition` | Two appenders create one name during a short partition | Europe gets `EIO` although its session lives; version 3 keeps both records |

The model, the simulation and `kivo verify` had passed, because none ignored the `close` of a lost create and then used its name.
Promise 10 rests on a mark in the inode, and a lost create has no inode. All three scripts now pass unchanged.

## Keeping the racing appender's record

The options that were not chosen were compared by reasoning.

| Option | Verdict |
|---|---|
| Other regions add no name to an expired region's directories until its sessions have ended | Creates would resume after over 10 s, against a goal of 5 s, in every failover. It also fails the script: east's `open` returns only when europe's session has ended, and europe's record with it. |
| Move the loser's descriptor and its appends to the winner's inode | The kernel, the supervisor's slots and `fstat` keep the other number. That [lost data before](bug-buffered-creates.md). |
| Allow `EIO` | Promise 1 permits it, but version 3 keeps the record. |
| **An open that shares its file waits for the commit** | Chosen. `O_APPEND`, and `O_RDWR` without `O_TRUNC`, never get an uncommitted inode, and an append on any other descriptor waits for the create. |
| Accept only creates with `O_TRUNC` | It would also spare `touch` and PHP's `LOCK_EX`, but a save with only `O_CREAT` would take two trips. |

The first record of a new log takes two trips, as before. A new lock file or PHP session gains nothing from an acceptance, because its lock waits for the create.

What remains is a writer that does not append and loses its name during a partition of over 3 s. It gets `EIO`, as it does if the partition begins one trip later and the other mount writes.

## Marking the name

**Invariant:** the writes of a lost create count as lost writes of whichever file continues its name, and its mount publishes nothing from that name until it has replaced the content.

| Option | Verdict |
|---|---|
| A mark in the client's memory | Prototyped; it passed the first two scripts. It ends with the daemon, and misses an upload whose second part arrives through another mount, which an inode's mark covers. Each `link` looked up every lost name. |
| Commit the create again, empty and marked | It would restore a name that another mount has added and removed, against promise 9. Tombstones last only 30 s. Added [later](#restoring-the-create), where that is provably impossible. |
| Mark whatever holds the name | A healthy mount could not rename its whole file: `lost_create_blocks_rename_of_winner`. |
| **The ordinary mark carries the name** | Chosen. The shard marks the inode if it has it, or else a file whose create had neither `O_TRUNC` nor `O_EXCL`, or else records the absent name for such a create. |

That is the result of a history in which the create had applied. The mark is retried across sessions by the existing marker, and across daemons by the existing slot, which now has the name.
Such a history would also let the mount rename another mount's whole file, so the mount refuses that by itself. Without a loss, each check reads one counter.

A refused move of a directory makes `shutil.move` copy the tree. An ordinary loss fails that copy at the file's `open`; a lost create has no file, so the next listing fails instead.
Another process can take that error. A listing that kept failing would leave a tree that `rm -r` cannot remove.

## Restoring the create

The marks passed those three scripts, and a second independent test found six more failures, each with one partition. Four had one cause: we had treated an absent name as harmless,
but programs ask whether a file exists. One appended to the file if it was there and otherwise created it with `O_TRUNC`, one joined the files of a listing, and a retry's `rm -f` removed no mark.
A mount of version 3 does not say whether its create truncates. After an ordinary loss all four meet an empty, marked file.

So the mount now creates that file, under the lost inode number. Promise 9 needs proof that no other mount has added and removed the name meanwhile.

| Evidence (compared by reasoning) | Verdict |
|---|---|
| No tombstone | They cover only 30 s after an expiry. A create that had committed, and whose file was unlinked and collected while only its mount was cut off, leaves none. |
| A filter of removed names in the directory's inode | It would serve directories with a few removals, and fail at random. |
| **The index of the directory's last removal, against the token of the create's lease** | Chosen. It is exact for any duration, and is stored with a record that each removal writes anyway. |

That proof fails in a directory from which other names are removed, as by concurrent uploads that are renamed. The marks remain for that case. There a truncating create of the absent name
is refused once, since its program may have taken the absence for a first part. A listing still lacks the file.
The other two failures were a directory's `fsync` that missed a create lost with its daemon, and a mark that was dropped with its directory.

A third round found that a tenant's session cannot reuse its predecessor's inode number, so its restoration takes a new one. It also found that a removed directory is only half covered:
the mount does not know where that directory was, and refuses the next file of the name anywhere. An exact answer needs the shard to record the positions of the directories that are removed during an expiry, which was not built.

The index alone failed the next test: one unrelated `unlink` during the partition, which any busy spool has, and the listing lacked the file again. So the tombstones now count as evidence too.
Their period lasts until all regions have been active for 30 s, and a deleted inode leaves one, so that a create that had committed is not restored. They miss a removal before the expiry.
That can concern this name only if the create was fenced by then, or if its file was collected by then. Both take a second fault, and would restore an empty file against promise 9.
Where neither evidence holds, the mount's next listing fails once. A listing that kept failing would take a busy directory from that mount until an operator acted.

## Placeholders

That left two wrong answers that version 3 lacks. Three new scripts showed them on the unchanged programs.

| Script in `regression/creates` | Result before |
|---|---|
| `removed_directory_hides_lost_create` | `tar` archived the tree without the file, and exited with 0 |
| `files_quota_hides_lost_create` | `cat spool/*` gave the second part alone |
| `restored_create_undoes_unlink` | After a paused daemon and a partition of another region, the unlinked file was back |

The cause was the same each time: where the shard did not know, we chose an answer. **Invariant:** the path never looks absent on the mount that lost the create, unless another file is known to have had the name,
and the create is restored only if the name is known not to have been removed. A mount can be away for any time, so every record in the shard ends too early for some mount. The last resort must be on the mount.

| Option (compared by reasoning) | Verdict |
|---|---|
| The shard records the positions of removed directories, and keeps tombstones until the mount returns | Unbounded, or else inexact past the bound. Fences need tombstones too, and some client is always dying, so every removal would write one. |
| The mount refuses every change until it is mounted again | Exact, but each long outage would stop every busy mount of its region. |
| Lookups and listings keep failing | Linux unlinks only a name whose lookup succeeds, so `rm -r` could not clean up. |
| Restore the file under another name | A pattern such as `part*` misses it. |
| The mount shows an empty file that only it has | A retry with `O_TRUNC` would work, but the file may have been unlinked, so this breaks promise 9 on that mount. |
| **A placeholder that is listed and can be unlinked, and fails every other call** | Chosen. It is a symbolic link whose attributes and target cannot be read, so one type serves for files and directories. |
| Placeholders for all lost creates, and no restoration | Less code, but after every partition that ends a session, a retry under the same name would fail until an operator acted. |

`O_TRUNC` cannot end a placeholder, because PHP's `file_exists` takes `EIO` for absence. So a program that never unlinks a fixed name needs an `rm` on that mount, or a save by another one.

The tombstones are now proof only if the session was not fenced when their period began. Before that expiry the create either held its name or had applied, and a file of an unfenced session is not collected.
A tombstone now also ends the protection, so it must be a real removal; an intent on an absent name used to leave one too.

Deleted: the guess by last component, the refusals that ended after one call, and the listings that failed once. A save without a fault now copies its directory's path, with one allocation.

An independent test then found six faults in it, each with one partition.

| Find | Remedy |
|---|---|
| The listing of a mount's root with `--subdir`, or of a replacement that another mount had moved, lacked the placeholder | Both came from selecting creates by the directory's name. They are now also selected by its inode, and each replacement is recorded. |
| A placeholder hid a file that had taken the directory's name | That file ends the create. A symbolic link stays hidden, since a path could lead through it, and `unlink` removes both. |
| With 200 creates in a collected directory, an unrelated `rename` took 29 s | A removal is remembered, and a call reads each directory once: 0.15 s. |
| A daemon that died just after the `unlink` brought the placeholder back | The slot is updated before the reply. |
| `git add`, `zip -r` and `shutil.make_archive` skipped it, and exited with 0 | With a type in the listing, `git` fails. That of a directory must have none, or `find` skips it without any failed call; `git` then skips it. The other two take any error of `stat` for absence, and remain a limit. |

That limit cannot be removed without a wrong answer. Such a program notices only a name whose `stat` succeeds, and the mount cannot tell this create from one whose name another mount has unlinked. We kept the error.

## Checks

- `model/lost_creates.pml` covers restoration, tombstones, collection, quotas and removed directories. It holds in 35,216 states, and each of its 10 planted mistakes is caught.
  It showed that with placeholders, a lookup's wait for the mark only avoids errors.
- The simulation's first workload for this lost no create in 150 seeds, because a random fault rarely begins within one trip of a create. A fault that waits for the create lost 12 in 150 seeds, and all passed.
  Without the marks, 8 of those seeds publish an empty or partial file.
- The workload now also removes directories and unlinks names, and checks what the writer finds. 150 seeds lost 11 creates without a file, 4 of them with a removed directory, and all passed.
  Without placeholders, 6 of those seeds fail.
- A review of the finished code found three more gaps, each now with a test. A program inside the removed directory found the name absent there. The move of any directory forgot the loss once that
  directory was collected, so an empty file in its replacement could be read. And the kernel could cache the absence of a directory between the heal and the refusal of the create.

# kivo cp, sync and rm

## Problem

Namespace calls are durable on return, so serial tools pay a round trip or more per file: minutes for a 3,000-file plugin from europe.
`kivo import` had batches, but read only local trees, ignored permissions, and replaced a file by removing it first.

## Decisions

**One engine.** The importer became `transfer`, over one interface with a local and a volume implementation. Import, copy and
synchronization differ in three rules: whether matching files are skipped, whether copies are read back, and whether a changing source is retried.
Read-back stays with the import: it removes a copy that differs, which under concurrent writers would remove their save.

**Replacement in one log entry.** A batch creates the file under a temporary name, renames it, and unlinks the temporary name in case the rename
failed. No client can see the name, and apply needed no new rule. Rejected on reading the code, not measured:

| Option | Why not |
|---|---|
| A transaction that creates an empty inode over the old name, then a Write | If the Write fails, an empty file has replaced the old one. |
| A flag on `Create` | A second implementation of rename's link counts, permissions and intents. |
| An unnamed file for large copies, linked at the end | Linking an orphan races with its collection. Named temporary files remain, with a hash of the final name so that a repeated run finds its own. |

The rename would have asked for the write right to each new inode, at one log entry per file. A batch now skips the inodes that it creates.

**Permissions.** A process that can read the client key can do anything, so checks in the command only keep it from surprising its user. One that cannot
read the key gets no help from the mount's daemon: it runs the local implementation on the mount, and the kernel decides.

**The mount's unsaved writes.** A separate session would miss them, and Linux 7.3 forwards no `syncfs`. Reading `system.kivo.commit` commits them.

**`sync` ignores the trailing slash,** like `kivo import`. An `rsync` user who names the parent as the destination would lose its other entries to
`--delete`, so that case is refused where it can be recognized.

## Measurements

Dev cluster, through the europe mount, on a 32-core host with a load average of 70 to 150 from other work. One run each, wall time of the process in seconds.
East and west had read every file before the replacement and the removal.

| Tree | New | Replace all | `sync`, no change | Volume to volume | To local | `rm -r` |
|---|---|---|---|---|---|---|
| 3,000 files, 30 MiB, 363 directories, 8 levels | 2.9 | 2.1 | 1.5 | 3.9 | 1.9 | 1.5 |
| 3,000 files of 10 KB in one directory | 2.4 | 1.8 | 0.5 | 2.1 | 5.4 | 0.8 |
| WordPress 6.1: 2,803 paths, 49 MiB | 2.7 | 2.1 | 1.2 | 3.5 | 1.6 | 1.2 |

The time of a deep tree follows its depth: each level waits for its `mkdir` and its files.

Replacing the first tree when west owned it took 2.7 s. A user without the key, who goes through the mount, took 9.4 s to copy it, 8.0 s to replace it
and 4.7 s to remove it (load average 80).

Trying a 1 TiB sparse file showed that the import read its holes back, for 494 s. Comparisons now skip what is a hole in both files.

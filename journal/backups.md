# Backups

## Problem

The only backup was a copy of every node's disk, taken while all were stopped. Its restore put two histories under one identity, and
14 entries of this journal are its bugs. A backup must instead be taken under load, send only a difference without a walk, survive a
kill, and restore into a cluster with its own identity, within 1 GiB of memory.

## Decisions

The rejected options were reasoned, and not built.

| Decision | Rejected | Why |
|---|---|---|
| Each backup is the root of one copy-on-write B+ tree | A chain of files of changed rows, with a full one every 30 runs | A restore would first merge the chain into a local store, and a prune would have to keep or merge links of it. With a tree, a restore of one file reads a few pages. |
| | One object for each directory, as in restic | A change rewrites the path to the root, and a moved directory or a hard link cannot be found from its inode number. |
| Small files are embedded in their entries | All rows by inode number | The files of an old directory have scattered numbers, so a restore would read a page and a blob for each. |
| A reference has its pack and offset | An index of chunks | The index needs memory or a local database in proportion to the volume. Reuse needs only the old row, which has the chunk's identity. |
| A prune keeps the live 32 KiB blocks of a pack, behind a bitmap | Repacking | That changes references, and so every tree above them. The bitmap is also the whole mark set: 64 bytes for 16 MiB. |
| One catalog, changed by compare-and-swap | A lock that never expires | A killed run would stop all later backups until an operator acts. A lock that expires needs a fence, which is the compare-and-swap. |
| The walk goes in rounds, each sorted by inode | Depth first | Each batch of rows would touch pages all over the tree, and rewrite most of it. Sorting also finds the further names of a file. |
| A resumed run takes a new snapshot, and compares all rows with the checkpoint | Finishing the old snapshot | One unreadable file in that snapshot would block every later backup. The same code serves a base whose snapshot was deleted. |
| Each blob is one age file | One for each pack; a master key and a cipher of our own | A blob is read with one request, and survives a compaction. Small files share a blob, so the key exchange is paid once for up to 256. |
| A repository refuses another cluster | Several clusters in one | The timer of a new, empty cluster would push the lost cluster's backups out of `--keep`. |
| Tenants are stored as name, path and quota, and created after the files | Labels in the rows | A new cluster has its own IDs, and a quota may be below the usage. |

## Measurements

docs/benchmarks.md has the rates. The restore of large files, and of 16 KiB files, misses its goal. The cause is not established. The restore used
20 s of CPU time in both runs, which took 25 s and 13 s, and the backup's rate also differed by a factor of two. That suggests the one disk,
which takes three copies. The write buffer also bounds the rate, to its size per commit time. `scripts/backup-cost.py` now prints the rate of
`kivo import` on the same files, and `TMPDIR=/dev/shm` removes the disk; neither has been run on an idle machine.

The first guess about memory was wrong. With 8 large files it stayed below 900 MiB, but with 128 the backup took 1,080 MiB and the restore 1,106 MiB:
each copy in progress had its own buffers. These changes were measured only together, on a busy machine, and gave 851 and 775 MiB:

| Bound, MiB | Before | After |
|---|---|---|
| The garbage collector's limit | 800 | 704 |
| Backup: data being read; packs being uploaded | 96; 128 | 64; 96 |
| Restore: blocks being copied; blobs being read; cached blobs; the client's cache | 256; 64; 128; 256 | 32; 48; 96; 32 |
| Restore: the write buffer, raised for the rate | 128 | 224 |

## The procedure that it replaces

`kivo node new-history`, `kivo node stamp-history`, the history ID of each call and the fault `restore` of `kivo verify` are deleted (see `declared-restores.md`).
The copy check, the witnesses, the epochs of clients and the guards of deletions stay, since one old disk or `kivo node trust-disk` needs them.

Fifteen scripts of the procedure were run once without those commands. Three passed, and stay as tests of those guards. In the others the rolled-back
nodes did not become healthy, or `kivo status` followed a newer node; eight of them stopped before their assertion. Four asserted only
health or status, and are deleted. Eight now assert that the volume may wait but loses nothing, once the operator has undone the rollback or accepted it.

One guarantee went with the history ID. After `trust-disk` on old copies, nodes that were added after the copies still have a quorum. While they ran, a new client
could not read an acknowledged save in 4 of 4 runs (`operator/wiped_node_accepts_discarded_history --keep-added-nodes`); that it reached them is inferred.
Running mounts read it, and so does a new client once those nodes stop.

It is listed as a limit, and was not fixed. It takes rolled-back disks in two regions and an operator's override. The two sets of nodes are then disjoint majorities
of different configurations, each with complete state, and the trusted nodes do not know that the added ones exist. The history ID helped only because the operator
also edited each configuration file. A message that stops the added nodes would help only while they can reach a trusted one (reasoned, not built).

## What is left

- A changed directory is listed in full, so one change in a directory of 10 million entries reads them all.
- A restore holds the listing of each directory in progress in memory, and a damaged page fails its whole directory.
- Pages that deletions have left nearly empty are not merged.
- Nothing in the cluster reports the age of the last backup, and the Helm chart has no CronJob.

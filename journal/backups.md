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

docs/benchmarks.md has the rates. The first runs restored 11,700 files of 16 KiB per second and 170 to 339 MB/s, and the cause was unknown.

**Large files are bound by the test machine's disk.** Its three nodes write three copies to one virtual disk. The limit of the command is its
write buffer per upload and commit, 224 MiB in about 0.2 s, or 1.1 GB/s. With 2 GiB, alternating on 32 idle cores:

| | One shared disk | `TMPDIR=/dev/shm` |
|---|---|---|
| Restore, MB/s | 262, 360, 212 | 563, 538, 572 |
| The machine's disk writes meanwhile, MB/s | 790, 1,084, 640 | 0 |
| `kivo import` of the same files, MB/s | 291, 187, 422 | 594, 580, 627 |
| Restore of 60,000 files of 16 KiB, files/s | 15,100, 15,600, 16,100 | 16,600, 15,800, 15,300 |

**Small files are not.** A run has about 0.7 s of serial round trips, for its session and the first directories, which a short benchmark counts as a low rate.
After that 8,192 files are in flight, and a batch takes 230 ms to upload and 75 ms to commit, against floors of 30 ms. So they queue in the upload.
Three suspects were each given a switch. Seconds for 100,000 files of 16 KiB, in three runs on disk and three in memory; the host was
starved in the last of each, which is omitted:

| Change | Disk | Memory | |
|---|---|---|---|
| None | 6.2, 5.6 | 7.2, 5.7 | |
| A store syncs three segments of small chunks at once, not one | 6.3, 6.2 | 5.6, 5.9 | the first guess, and wrong |
| A node's budget for small uploads is 96 MiB, not 32 | 5.6, 5.5 | 5.6, 5.9 | within the noise |
| Four streams of small chunks on every link, not one | 5.8, 5.7 | 6.5, 5.1 | left up to 3% of third copies to repair |
| All three | 5.5, 5.3 | 5.3, 5.2 | |
| None, with two nodes per region | 5.1, 5.3 | 4.9, 5.0 | |

In a profile of a busy machine, the goroutine that receives a client's stream used 37 µs for each chunk, to decrypt, copy and verify it. That was the largest
serial stage. So only a client's links now open up to four streams, which leaves the links between nodes, and so every save, as they were. Alternating, with 200,000 files in
memory, that alone took the restore from 19,800, 18,600 and 19,300 files/s to 21,700, 19,700 and 21,000. Those runs timed the script's `kivo backup restore` by itself,
from one repository. The next limit is not established. Two nodes per region helped, so it is probably in the nodes, which all store every chunk here.

**A repeated restore thrashed its cache.** Each of 512 workers compared one file from a blob of its own, 1 MiB with 64 files, in a cache of 96 MiB. Now 16 pages are compared
at a time, each in order. That took it from 7,600 to 23,000 files/s, and from 2,300 to 210 µs of CPU time per file (60,000 files before, 100,000 after).

The first guess about memory was wrong. With 8 large files it stayed below 900 MiB, but with 128 the backup took 1,080 MiB and the restore 1,106 MiB:
each copy in progress had its own buffers. These changes were measured only together, on a busy machine, and gave 851 and 775 MiB:

| Bound, MiB | Before | After |
|---|---|---|
| The garbage collector's limit | 800 | 704 |
| Backup: data being read; packs being uploaded | 96; 128 | 64; 96 |
| Restore: blocks being copied; blobs being read; cached blobs; the client's cache | 256; 64; 128; 256 | 32; 48; 96; 32 |
| Restore: the write buffer, raised for the rate | 128 | 224 |

## A damaged volume

A client that commits half of a transaction, or a chunk that it never uploads, failed every backup, and a directory cycle kept it from ending.
The missing invariant: whatever the volume has, the directories of a backup form a tree, and each path either has its data or says why not.

| Decision | Rejected | Why |
|---|---|---|
| A subdirectory is accepted under its first name in its own parent | A set of visited directories | An incremental run visits few, and the walk's order would decide which path keeps the tree. |
| A damaged entry or piece keeps its row, with the cause | Omitting the row | A restore would succeed quietly, and `--delete` would remove the destination's intact file. |
| The paths are listed from the new backup's rows | Finding each path in the snapshot | That lists a directory for each damaged file, and misses hard links. The verifier names exactly what a restore fails. |
| The run after an incomplete one compares all rows | An index of damaged inodes | A repair can change only the other half of a link. The price is a walk for each backup until the repair: 55 s at 10 million files, extrapolated. |
| Only a final answer of the stores is damage | A timeout for each chunk | An outage would yield backups without data. |
| `prune --keep` spares the newest complete backup | | A timer would otherwise delete the last copy of a lost file. |

An incremental run must also see an inode that lost its parent while that parent's entry stayed, so it describes each changed inode in both snapshots.
`kivo restore --snapshot` and `kivo snapshot diff` had the same unbounded walks.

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

- A directory whose only entry is not in its parent is left out with its tree, until `kivo fsck --repair`. The run names that entry, and exits with 1.
- A changed directory is listed in full, so one change in a directory of 10 million entries reads them all.
- A restore holds the listing of each directory in progress in memory, and a damaged page fails its whole directory.
- Pages that deletions have left nearly empty are not merged.
- Nothing in the cluster reports the age of the last backup, and the Helm chart has no CronJob.

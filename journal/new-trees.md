# Leasing new trees

## Problem

After a deployment, other regions paid one round trip for every name, present or missing, until the tree had been quiet for 3 s or one directory
had had eight misses. A subtree lease also ends at the shard's border, and a tree whose directories are created before its files is
[spread over the shards](placement.md). So even a quiet tree cost one trip per parent. A scan of 32 files took up to 3 s.

A subtree lease delays the next write below it by up to 60 ms. The question is therefore what shows that a tree is complete.

## Options

All were built. They ran in virtual time, where trips are exact and CPU time is free, with 8 shards:
`go test ./client -v -run 'PublishedTreeTakes|UnpublishedTree|DirectoryNearby'`. The patches apply to `e483a43`.

*Scan* is the slowest first scan of 85 directories and 168 files, in ms, from east / west / europe. It covers deployments from every region, by
`rename`, by a move, and by relative and absolute links, while the previous release is being removed. *In place* is the trips from europe for the same tree without a publication.
*Slow saves* counts those of 40 in each of four new upload directories of west that took a trip longer, with a pause of 0, 0.3 and 1 s between saves. Europe reads
a release beside them, and two names every 4 s in the first.

| Option | Scan | In place | Slow saves: first directory | Each other |
|---|---|---|---|---|
| Before | 2,464 / 3,788 / 7,029 | 88 | 0, 0, 0 | 0 |
| The second miss leases the widest subtree that has had both ([patch](new-trees-second-miss.patch)) | 3,295 / 3,268 / 4,315 | 60 | 1, 1, 2 | 0 |
| A quiet period of 100 ms ([patch](new-trees-short-quiet-period.patch)) | 2,102 / 2,078 / 3,057 | 43 | 0, 1, 2 | 0 |
| The first lookup of any new directory leases its tree in all shards ([patch](new-trees-any-new-directory.patch)) | 131 / 196 / 166 | 1 | 1, 2, 1 | 1 |
| **Only a publication does, or a scan of the files at the top** | 161 / 166 / 166 | 3 | 0, 0, 0 | 0 |

The first two still pay for each part of the tree in another shard. The third cannot tell a release from the parent of a release, because every path
looks up its ancestors, so it leases the neighbours too. It also spends a release's prefetch while that is being built: a tree of 3 directories took up to 632 ms.
A rename and a new link name the root exactly.

Two more were rejected without a run. A hint from the client, which knows that it is following a link, misses the case in which the kernel has cached the target's name,
and needs new mounts. Leasing at the publication itself would save the last trip, but delay the removal of every release in regions that never read it.

### What each part gains by itself

| Left out | Effect |
|---|---|
| Passing the parts to other shards | Scan: 4,126 / 4,229 / 7,028 |
| A read waits for the prefetch that covers it | At most 10 ms in virtual time. It stays, because a read that arrives just before the lease applies would start a whole further trip |
| A leased tree counts as quiet at once, so mounts cache its listings and names | p50 of the first row below: 129 / 134 / 186 |
| The hard links and renamed files of a tree, whose inodes are in other shards | Not timed alone. Each such file is otherwise a trip |

## Measured

Mounts of a dev cluster with 16 shards, alone on a 32-core AMD EPYC machine. Each cell is the worst of three runs of `df30cba`, which alternated with `66584f3`.
A run has only 4 to 10 scans per region, so its p99 is its slowest scan. `df30cba` also has other changes, which shorten a save in a shared directory and a request's CPU time.

| Case, in ms | Before, p50 | p99 | After, p50 | p99 |
|---|---|---|---|---|
| 32 files by `rename`, from a Python driver like `kivo bench published-tree` | 897 / 1,195 / 834 | 907 / 1,405 / 2,977 | 102 / 99 / 134 | 122 / 112 / 153 |
| `kivo bench published-link`, 32 files | 471 / 181 / 219 | 513 / 389 / 240 | 103 / 94 / 128 | **313** / 258 / 179 |
| `kivo bench published-tree --directories 60 --rate 4`, 236 files | 1,393 / 1,174 / 1,134 | 1,554 / 1,755 / 2,267 | 420 / 403 / 509 | **487 / 575 / 537** |
| Removal of an old release in `published-link` | 1,268 / 1,625 / 1,709 | | 703 / 818 / 1,337 | |
| An owned save after each deployment there | 68 / 68 / 149 | | 67 / 67 / 147 | |

The trips are fixed, but the time is not: the two sizes differ by about 1.5 ms per file, for the FUSE requests and the chunk read of a cold file and a missing name.
So a serial scan of more than about 120 files misses 300 ms. The slowest scans by link were not traced. Removal is probably faster because readers no longer retain the release.

## What failed

- The scan rule first applied to every new directory. It then leased directories of uploads between two saves, which delays the next one. It now needs a directory with subdirectories.
- After a write had ended a tree's lease, the retry leased the unwritten subdirectories, and their names in the root still cost eight trips. It now leases that listing too.

## What remains

- A tree that is written in place and read only in its leaves is not recognized. Neither is one that is older than an hour, or than the node's start. Each costs a trip per parent.
- The path to the tree still costs a trip for each shard that the region has not read, and a lookup in a directory that the deployment has just changed costs one.
- A link to a new directory that is still being written, such as one of uploads, delays one write per shard of it and per reading region.
- [Retention](retained-leases.md) is unchanged. Four names every 4 s, in a directory that gets one save per second, still retain it: 15 of 40 saves were slow, before and after.

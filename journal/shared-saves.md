# Saves in a directory that all regions use

## Problem

Where every region retains a directory, a change waits for the farthest one: S = 70 / 90 / 90 ms from east / west / europe, against N = 30 / 30 / 70 for a commit.
A save is a create and a write, and paid S for each. Europe often declined to retain the directory at that price, and then paid a trip for each lookup as well.

`close` must outlast the other regions' cached absence of the name, so the floor is S. The create and the data commit in turn, so it is also 2 N: 70 / 90 / 140.

## Design

1. `open` without `O_EXCL` returns when the create has committed and its own region has confirmed it. `close` waits for the other regions.
2. The new inode is *unsaved*: other regions' leases on the listing or subtree do not cover it, so its first change needs no confirmation of theirs. They read it through the log.
3. The retention policy charges a save S − 2 N, where it charged 2 (S − N).

| Option (all by reasoning) | Outcome |
|---|---|
| Rights to names by hash | Programs choose names, so two thirds belong to another region. |
| Let racing creates commute | The inode number would have to derive from the name, and `O_EXCL`, `link` and `rename` would need every region's consent before they apply. |
| A file stays unsaved until its first change | Files that stay empty, such as `__init__.py`, would cost each region a trip each, and the table would have no bound. It now ends after 1 s. |
| Mark every new file | That is a stored row and its deletion per save. Only a file that a third region would hold is marked. |
| Give the creator a lease on the unsaved inode, and drop it at the first change | Two more writes of a lease row. The record names the creator instead, whose wider leases still cover the file. |

## Measured

The worst p50 of three runs that alternated with `66584f3`, on a shared 32-core host at a load average of 14 to 71, in ms (east / west / europe). The later build has other changes too.

| Case | Before | After | Floor |
|---|---|---|---|
| List, read, check a name and save: the check and the save | 152 / 195 / 193 | 75 / 95 / 148 | 70 / 90 / 140 |
| One process per region saves | **70 / 71** / 264 | 74 / 95 / 148 | 70 / 90 / 140 |

East and west were faster in the second case, because europe did not retain the directory. They now wait for it.

Changes 1 and 2 pay only together. Without change 3 these two cases took the same time in one run, against our expectation. It matters with more writers: beside two in
east and two in west, europe's lookup and save take 210 ms of virtual time without it, and less with it (`TestEveryRegionRetainsADirectoryThatAllSaveInto`).

**Cost.** Another region's read of a file between its create and its first save takes N, where it waited for the create's release only. If that read leases the inode, the save takes N + S.

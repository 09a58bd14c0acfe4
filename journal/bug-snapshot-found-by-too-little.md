# A snapshot, or a file in one, was found by too little

**Found by** independent tests of the connectors, of backups, of recorded histories and of assumptions about dependencies, on `272df086`.

| How it showed | Cause | Fix |
|---|---|---|
| Deleting an operator's VolumeSnapshot of one claim deleted that of another | `DeleteSnapshot` ignored the path in the handle | It deletes only by a handle that it can have issued: the name must end in the hash of that path |
| After `delete` and `create` of one name, a snapshot mount served the old content for up to 1 s | It resolved the name in a cached list, which nothing bounded | The list is a lease of 300 ms. The coordinator seals a snapshot only that long after it has found the name free |
| `kivo snapshot diff` listed one link of a modified file, or `<inode N>` | It searched only the parent that the inode records | It searches until it has as many names as the link count |
| A failed restore of a claim left its data for good | `INTERNAL` tells the provisioner that nothing was created | A final error removes the copy first. An unknown outcome is `UNAVAILABLE`, in every call |
| A claim was created above its quota | Nothing compared the sizes | With `enforceSize`, the sizes are added up first, and too much is `OUT_OF_RANGE` |
| VolumeSnapshots could take the room of schedules and backups, and then got `INTERNAL` (by reading) | They had no limit of their own | They leave the schedules' keep counts and 24 more, and get `RESOURCE_EXHAUSTED` |

A fresh list for each lookup was rejected: Linux looks the snapshot's name up in every walk, so each path would cost a commit of the control log.

## Cost

A snapshot takes at least 315 ms, also at short round trips; changes are frozen no longer than before. A busy snapshot mount lists every 0.3 s instead of every second.
A diff can read every directory if a modified file has links in several, since no index leads from an inode to its names. A restore with `enforceSize` reads the attributes twice.

## Tests

`regression/connectors/csi_deletes_snapshot_of_other_claim.py`, `csi_failed_restore_keeps_partial_copy.py`, `csi_restores_into_smaller_claim.py`,
`regression/operator/snapshot_mount_serves_deleted_snapshot.py`, `snapshot_diff_omits_modified_link.py`, and `TestClaimIsRestoredFromItsSnapshot` for the limit.
Two more scripts repeated the bug of the diff, and were run once.

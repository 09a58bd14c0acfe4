# A backup misjudged its repository

**Found by** independent tests of backups and of assumptions about dependencies, on `272df086`.

| How it showed | Cause | Fix |
|---|---|---|
| With its disk not mounted, `create` started a second repository on the host's disk, and exited with 0 | An empty location looked new | The snapshot's name has a hash of the location. While the cluster has one, an empty location is an error |
| Behind a proxy without a route, `verify` reported damage, and `prune` advised deleting an intact backup | minio-go reports `NoSuchKey` for any 404 | Only a decoded S3 error proves that an object is missing |
| A backup failed after 4 s of `SlowDown` | minio-go makes 10 attempts | Every request is repeated for up to 15 minutes after 503 or 429. More attempts in minio-go would also wait that long for a wrong address |
| Credentials that only read could not restore a compacted pack | S3 gives them 403 for the absent original | A refusal also leads to the compacted pack, and never counts as damage |
| After `verify` by root, the owner's backups failed | The new catalog belonged to root | What root creates gets the owner of the directory |
| `prune` freed nothing on a full disk | The catalog and each compaction were written first, and one error ended the sweep | The catalog takes the space of its copy. A compaction without space waits for all deletions, and then punches the dead blocks out of its pack |
| `prune` reported 32 MiB as freed in a bucket with versioning | A deletion only adds a marker there | It reports 0, and says why. It does not delete versions, which an operator keeps as a protection against exactly such commands |
| One of two prunes failed | The other deleted its temporary file | It leaves that pack to the other |
| A paused command blocked all others (by reading) | `flock` had no timeout | They fail after a minute, and name the cause |
| A key file with a trailing space was refused | age's parser | Lines are trimmed |

A reserve file for `prune` was rejected: it needs 17 MiB in every repository, and existing full ones would not have it.

## Cost

A prune on S3 reads the catalog once more. A repository gets the check of its location with its first backup by this build. Two hosts that back up one cluster to the same local path need different paths.

## Tests

In `regression/operator/`: `backup_succeeds_on_unmounted_disk.py`, `s3_*.py`, `verify_by_root_blocks_later_backups.py`, `prune_cannot_free_full_repository.py`,
`prune_fails_on_full_repository.py` and `concurrent_prunes_fail.py`. `TestPausedHolderOfTheLockFailsAReplacement` and `TestKeyFileMayHavePaddedLines` show the last two rows.

An independent test of the fix found that a pack that is already compacted cannot shrink on a full disk: `prune_cannot_shrink_sparse_pack.py`.
Punching holes into it by name is unsafe, because a concurrent prune can replace it with one whose blocks have other offsets. So the bitmap is now read through the descriptor that
punches them. Its blocks are not aligned to pages, so an isolated dead block frees 28 KiB of 32. A pack that is barely half dead, in such blocks, may still not fit (reasoned).

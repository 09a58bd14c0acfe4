# The state of an upgrade was inferred outside the control log

**Found by** an independent test of upgrades, on `272df086` with version 3 as its previous release.

## How it showed

1. On a finalized cluster, `kivo upgrade finalize` from a host without a network said "the upgrade was not finalized". The runbook allows a downgrade after
   exactly that error, and the downgraded node could not start.
2. A mount of version 3 that started while a tenant was being labelled stayed accepted, and saved 100 MiB under a limit of 16 MiB.
3. Before finalization, a new mount marked a file that another mount had since rewritten, and that file's `rename` failed with `EIO`.

## Cause

1. `logVersion` took a node that did not answer for one of the old build, and "no node has the new build" for proof that no version was logged.
2. Both checks that kept version 3 apart from tenants ran outside the log.
3. The new client had dropped the mechanism that orders marks under version 3.

## Fix

**Only the control log's answer says that an upgrade is not finalized.** Without a node of the new build that answers, the error says that this is unknown.

**A session needs a build and an active version of at least 4.** Version 3 is no longer the previous release, so 2 and 3 are removed instead of repaired: a node refuses
to open or renew a session of an older build, and a client refuses a cluster whose active version is older. A new volume whose nodes do not all answer within 4 s
used to start at version 3. It now starts at 4, so that it can still be mounted at once.

Rejected: making version 4 the one that ordinary entries name. That would finalize a cluster of version 3 silently, and stop any node of version 3 that is left in it.

## Cost

Data of versions 1 to 3 needs `kivo upgrade finalize` before its first mount. `kivo dev up` runs it.

## Tests

`TestUnreachableClusterIsNotReportedAsUnfinalized`, `TestClientOfVersion3IsRefused` and `TestClusterOfVersion3IsRefused` fail without the fix. The testers' scripts need
a binary of version 3, so they are not kept. The upgrade tests of version 3's restrictions gave way to `TestAccessControlHoldsThroughTheUpgrade`, and the client's tests
under version 3 to the refusal.

# Changing apply without diverging

**Problem.** A replica applies an entry when it gets to it: after a restart it applies minutes of log again, perhaps with a newer build. If that build
computes anything else, replicas differ for good.

| Option | Verdict (reasoned) |
|---|---|
| Require a clean stop with every entry applied | A crashed or lagging node could never be upgraded. |
| One version in the control log | A shard's replicas would learn of it at different indexes. |
| A version in each log, raised by an operator once all nodes run the build | Allows rolling upgrades, but the new build would have to serve by the old rules too, without write leases. |
| A version in each log, raised by the first entry of a new build | Chosen. It needs old and new nodes never to exchange entries, so Raft's wire version is the latest cluster version. |

The price is that an upgrade across cluster versions is not a rolling one for mounts. Version 1 mounts buffer without leases, so they had to be refused anyway.

## The check

The archive of data directories only holds entries that succeed. So version 1 itself recorded 12,000 shard entries and 1,600 control commands from a seeded
generator that reads the state: writes, uploads, confirmations, rollbacks, transactions, locks, leases and collection, with 17 different error numbers.
Each has its outcome and a digest of the state. The replay runs with and without reloads of the state, which also covers what a replica keeps in memory.
Removing one line from the rollback of an upload fails it.

## On the dev cluster

Twelve processes saved files on a version 1 cluster. Europe was killed, and 8 s later the rest, so the replicas had applied different prefixes.
The new build started on those disks. All 1,133 acknowledged files matched, `kivo fsck` found nothing, and no store was rebuilt.
Version 1 then refused the directories, and its mounts were refused with both protocol versions in the error.

Upgrading one region at a time under running version 1 mounts also left identical replicas. The mounts failed with `EIO` from the second region on.

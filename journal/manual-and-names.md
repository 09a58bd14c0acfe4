# A manual of half the length, and the cache that stayed in package mount

## The manual

The manual had grown to 70,500 words, from 51,600 at version 3. Each fix had added its thresholds and exceptions to a user's page, mostly as table
cells without verbs. One page gave 70, 33 and 34 ms for one save.

| Option | Result |
|---|---|
| Shorten each sentence and keep every fact in place | Rejected. Earlier rounds had done that, and it caused the compressed style. |
| Delete the details | Rejected. The thresholds and the reasons still hold. |
| **Give each fact the reader who needs it** | Chosen. Users get tasks and limits in plain sentences. The design pages keep mechanisms and reasons. |

About 18,000 words of rules and thresholds moved, nearly unchanged, into the comments of 28 packages, where a change of the code can update them.
The journal got [the exact kernel cases](mount-exact-cases.md), [the tests of each guarantee](guarantees-and-tests.md),
[the single fixes](changes-by-version.md) and [the older measurements](benchmark-archive.md).

## The cache of names and attributes

The plan was to move it out of `internal/mount`, as had been done for [pages and sizes](content-state-machine.md). That is not possible as a move.
A type check of the boundary around its seven files (`name_cache`, `attribute_cache`, `entry_table`, `rename_retries`, `recall_log`, `grant` and
`pending_replies`) gave:

| Dependency | Count |
|---|---|
| Identifiers that those files use in 15 other files of `mount`, which would be an import cycle | 60 |
| Their identifiers that would have to be exported | 65 |
| Other files that take their mutex | 27 |

One mutex makes a recall atomic across names, attributes and pages, and `node` and `reply` hold the state of all three. An extraction must first split those two
types and replace the mutex by an explicit order of events. That changes behavior, and needs a model of its own, so it was not attempted.

## Names

Words with several meanings got one each. In the mount, *retention* became `inodeReference` and `notificationGracePeriod`, so the word now means only a region's lease.
The types called *pin* and *history* were qualified. A distinct type for the kernel's node IDs was not introduced: `client.Inode` still holds both those and inode numbers.

The rules that only old log entries need are in `namespace/legacy_rules.go`.
`SyncDirectory` was to be deleted, but stays: it is no longer empty, since it commits [accepted creates](accepted-creates.md).

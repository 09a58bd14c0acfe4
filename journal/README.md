# Journal

Each entry records one design decision or one bug: the problem, the options that were tried with their numbers, and what failed. Entries describe the code at
the time of writing, so a later one can replace an earlier one. The [manual](../README.md#manual) describes the present, and [Known issues](../docs/known-issues.md)
says which bugs are open. A patch holds a design that was built and not adopted.

To understand the design, start with [the release rule](release-rule.md), [hub-led logs](hub-led-logs.md), [write leases](write-leases.md) and
[kernel caches](kernel-caching.md).

- [Leases and ownership](#leases-and-ownership)
- [Saves, creates and lost writes](#saves-creates-and-lost-writes)
- [Names, transactions and permissions](#names-transactions-and-permissions)
- [Locks, sessions and failover](#locks-sessions-and-failover)
- [The mount: names and directories](#the-mount-names-and-directories)
- [The mount: pages, sizes and mappings](#the-mount-pages-sizes-and-mappings)
- [The mount: processes and callers](#the-mount-processes-and-callers)
- [Limits and their evidence](#limits-and-their-evidence)
- [File data and space](#file-data-and-space)
- [Replication, disks and membership](#replication-disks-and-membership)
- [Snapshots, backups and tenants](#snapshots-backups-and-tenants)
- [Kubernetes, copy commands and the Go API](#kubernetes-copy-commands-and-the-go-api)
- [Monitoring and administration](#monitoring-and-administration)
- [Performance and scale](#performance-and-scale)
- [Testing and the code](#testing-and-the-code)

## Leases and ownership

- [Logged leases and one release rule, instead of admission by the owner](release-rule.md)
- [One log per shard, led from the hub](hub-led-logs.md)
- [When ownership moves](ownership-policy.md)
- [Retained read leases](retained-leases.md)
- [Leasing new trees](new-trees.md) (patches: [new-trees-any-new-directory](new-trees-any-new-directory.patch), [new-trees-second-miss](new-trees-second-miss.patch), [new-trees-short-quiet-period](new-trees-short-quiet-period.patch))
- [Client cache](client-cache.md)
- [Waits for dead mounts, confirmations, backlogs and streams](needless-waits.md)
- [Saves in a directory that all regions use](shared-saves.md)
- [One spool for 900 mounts](spool.md)
- [Two needless lookups under the rename lock](rename-lookups.md)
- [What a backlog costs each listing](backlog-listings.md)
- [Stalls that fed each other at the start of a spool](spool-start.md)
- [A backlog ended the retentions that kept its reads out of the log](retention-under-overload.md)
- [A region's return stalled saves](region-return.md)
- [Counting time in suspend](suspend.md)

Bugs:

- [A clock offset evicted write rights at once](bug-clock-offset-evicts-rights.md)
- [A lookup offered a lease that had already ended](bug-lookup-offers-transient-lease.md)
- [A lease could end without expiring the kernel's caches](bug-moved-lease-without-timer.md)
- [`kivo owner pin` changed another cluster](bug-pin-in-other-cluster.md)
- [A pin missed what was moved in from another shard](bug-pin-misses-moved-inodes.md)

## Saves, creates and lost writes

- [Client writes: buffering, chunks beside the commit, and the inline limit](client-writes.md)
- [Write leases: logged rights, local grants and fencing tokens](write-leases.md)
- [Accepted creates](accepted-creates.md)
- [Lost creates](lost-creates.md)
- [The first write waits for the create](first-write.md)
- [An ignored error published a part of a file](bug-ignored-error-publishes-a-part.md)
- [`cp -f`, rsync and Node copy an incomplete file over a saved one (open)](bug-late-copy-by-common-programs.md)
- [A write after a lost create did not count as lost content](bug-late-first-write-publishes-a-part.md)
- [GNU dd used up the refusal after a lost create](bug-dd-repeats-refused-create.md)
- [Failed commits, lost writes and a full volume](failed-commits.md)
- [Which incomplete files cannot be read](first-save-rule.md)
- [Writer registration is removed](writer-registration-removed.md)
- [Reading a mount's own appends](own-appends.md)
- [Reaching the end of a busy log](busy-log-readers.md)

Bugs:

- [Buffered creates](bug-buffered-creates.md)
- [After one partition, a mount could never read files that all others read](bug-mounts-disagree.md)
- [Removals in other directories failed a create](bug-removals-refuse-create.md)
- [A lost create was restored under another mount's lock, or past a `chmod`](bug-restored-create.md)
- [Change times](bug-change-times.md)
- [A delayed change kept its old time](bug-delayed-change-keeps-old-time.md)
- [A touch lowered the mtime](bug-touch-lowers-modify-time.md)
- [`close` changed the ctime of a truncation](bug-close-changes-time-of-truncation.md)
- [A buffered `fchmod` admitted other mounts](bug-buffered-fchmod.md)
- [The return of a lease waited for a right or a grant](bug-lease-return-waits-for-grant.md)
- [A copy published an incomplete file after a rename that left no record](bug-copy-after-unrecorded-rename.md)
- [PHP copied an incomplete `tempnam` file between bind mounts](bug-copy-of-reopened-temporary-file.md)
- [A directory's copy published an incomplete file beside a lost lock](bug-directory-copy-beside-lost-lock.md)
- [An expired buffer hid a later save](bug-expired-buffer.md)
- [A failover lost unsaved writes of contended files](bug-failover-loses-contended-writes.md)
- [A large append discarded a paused mount's appends](bug-large-append-fences-appender.md)
- [A late append failed a healthy mount's reads](bug-late-append.md)
- [A link waited for the write lease that it held](bug-link-deadlocks-with-own-lease.md)
- [Hundreds of writers of one file wait over 30 s](bug-many-writers-of-one-file.md)
- [Overlapping pins kept a recalled write lease](bug-overlapping-pins.md)
- [A dead host's synced file cannot be renamed if it was read there](bug-read-file-of-dead-host.md)
- [A refused directory rename made a file unreadable for a minute](bug-refused-directory-blocks-reads.md)
- [Writes that a full volume refused](bug-refused-writes.md)
- [A process inherited the refused renames of an earlier one with its ID](bug-reused-process-id-inherits-refusal.md)
- [The release of a mapping consumed the report of a loss](bug-release-consumes-loss.md)
- [A lost overwrite kept the new mtime](bug-attributes-follow-lost-writes.md)
- [`tar --sparse` archived zeros for a mapped file](bug-block-count-omits-stores.md)
- [A daemon's death fails the readers of a log (open)](bug-restart-fails-readers.md)
- [A reader of lost writes read on after a daemon's death](bug-restart-spares-reader-of-lost-writes.md)
- [A daemon's death marked a synced file as lost](bug-restart-marks-synced-file.md)
- [With a full host disk, one daemon death never ended](bug-full-disk-restart-loop.md)
- [A daemon's death failed listings and direct reads](bug-restart-fails-listings-and-reads.md)
- [A shell's redirection hides a loss](bug-shell-redirection.md)
- [`close` changed a ctime that `fstat` had shown](bug-shown-change-time.md)
- [The failover from a slow node loses unsaved writes of contended files (open)](bug-slow-node-loses-contended-writes.md) (patches: [bug-slow-node-loses-contended-writes](bug-slow-node-loses-contended-writes.patch))
- [A mount that stopped cleanly stayed a writer of its mapped files](bug-stopped-mount-stays-writer-of-mapped-file.md)
- [A dead host's synced file could not be renamed](bug-synced-file-of-dead-host.md)
- [A torn upload was renamed to an absent name](bug-torn-upload-takes-absent-name.md)
- [A truncation failed with ENOSPC](bug-truncation-after-lost-write.md)
- [An incomplete file replaced a saved one](bug-unregistered-writers.md)
- [A recall split `WriteFile` into a truncation and a write](bug-recall-splits-write-file.md)
- [Lost writes that no call reported](bug-unreported-losses.md)

## Names, transactions and permissions

- [Transactions and directory moves](transactions.md)
- [Placing directories in shards](placement.md)
- [Reserving consecutive shards for neighbouring directories](ordered-placement.md)
- [Races between a check and its commit](path-races.md)
- [A large namespace](large-namespace.md)
- [Directory offsets that survive changes](directory-offsets.md)
- [Decisions that stale attributes made](stale-attributes.md)

Bugs:

- [An absent label hid the labels of later files](bug-absent-selinux-label.md)
- [A blocked operation starved](bug-blocked-operations-starve.md)
- [A create of a contended lock file blocked its directory without a bound](bug-create-waits-for-removal.md)
- [A departed mount delays the space of deleted files (open)](bug-departed-mount-delays-free-space.md)
- [Killed mounts limit the rate of collection](bug-collection-rate.md)
- [A surge of uploads exceeds a node's memory](bug-upload-memory.md)
- [A rename waits for the labels of a whole new tenant](bug-tenant-labels.md)
- [One failing item blocked its maintenance queue](bug-failing-item-blocks-maintenance.md)
- [link failed beside an unlink of another name](bug-link-count.md)
- [`mkdir` inherited a group that had been replaced](bug-mkdir-inherits-replaced-group.md)
- [Root of a user namespace lost a set-group-ID bit that ext4 keeps](bug-namespace-root-drops-set-group-id.md)
- [A new owner got EPERM from fchmod on an older descriptor](bug-new-owner-descriptor.md)
- [A directory was stale after its own mount's chmod](bug-own-chmod-is-stale.md)
- [Collection removed an unlinked file that only an O_PATH descriptor held](bug-path-descriptor-collected.md)
- [A refusal revealed a change before its release](bug-refusal-precedes-release.md)
- [A mount without CAP_DAC_READ_SEARCH checked replaced permissions](bug-reload-without-file-handles.md)
- [Collection removed unlinked inodes that were still open](bug-unlinked-open-inodes.md)
- [Capabilities of another user namespace skipped permission checks](bug-user-namespace-capabilities.md)
- [One blocked operation slowed its key permanently](bug-waiters-form-convoy.md)
- [An inotify watch or a restart kept unlinked inodes](bug-watched-file-not-collected.md)
- [Full lease tables evicted the leases of open files](bug-open-files-lose-leases.md)
- [Waits of the mount that gave up after 1 s](bug-waits-drop-guarantees.md)
- [A process deep in a tree stalled its mount and its shard](bug-deep-tree-stalls-mount.md)

## Locks, sessions and failover

- [Lazy locks without false conflicts](lock-protocol.md)
- [What a lock guards](lock-handover.md)
- [Locks without the log](local-locks.md)
- [Old locks without entries of their own](lock-markers.md)
- [Lock delegations through a failback](lock-failback.md)
- [Ending sessions and changing replicas](sessions-and-routing.md)
- [When a shard leaves its replica, and where it goes](failover-routing.md)
- [What programs saw of a failover](invisible-failover.md)
- [A rename that had failed replaced a later save](bug-failed-rename-replaces-later-save.md)
- [A dead daemon's change applied after its call had failed](bug-dead-daemons-change-applies-late.md)
- [An aborted mount's rename replaced a later save](bug-aborted-mounts-change-applies-late.md)

Bugs:

- [Concurrent reads overflowed the queues between a client and its node](bug-concurrent-reads-overflow-queues.md)
- [A directory's flock has a holder on each mount (no fix exists)](bug-directory-flock.md)
- [The mounts of a distant region reached no replica](bug-distant-region-reaches-no-replica.md)
- [A lock holder wrote through a new mount](bug-holder-after-remount.md)
- [A silent mount's lock was reported as held](bug-invented-lock-conflict.md)
- [A killed holder's rename replaced the next holder's save](bug-killed-holders-rename.md)
- [Three limits of lost locks and mappings that remain](bug-limits-of-lost-locks.md)
- [A lock outlived its close](bug-lock-outlives-close.md)
- [Later lock requests overtook earlier ones](bug-lock-order.md)
- [A partition lost the locks beyond a count](bug-abandoned-lock-ring.md)
- [A local lock that nobody took was lost (partly open)](bug-unclaimed-lock-lost.md)
- [A read-only client could block writers for good](bug-read-only-lock-blocks-writers.md)
- [Many open files stalled all locks](bug-lock-refresh-stall.md)
- [Idle write-only files slowed every lock](bug-idle-writers-slow-locks.md)
- [A search of all descriptors stalled changes after a remount](bug-descriptor-search-stalls-changes.md)
- [Recovery from a lost session was quadratic in the open files](bug-quadratic-settling.md)
- [Queries, non-blocking readers and signals starved a lock waiter](bug-lock-starvation.md)
- [A daemon restart failed a lock wait, and PHP continued without the lock](bug-lock-wait-at-restart.md)
- [Two mounts mapped a file after a lost session](bug-lost-mapping-lock.md)
- [A read-only session's lock waited for an idle yield](bug-read-only-lock-waits-for-idle-yield.md)
- [Released locks kept a restarted mount unwritable](bug-released-lock-counts-as-lost.md)
- [Released ranges caused ENOLCK](bug-released-ranges-enolck.md)
- [A dead session never expired while the control leader kept changing](bug-session-outlives-leader-changes.md)
- [A mapping slowed every unlock](bug-slow-unlock.md)
- [A daemon that died in `cachestat` hung its mount](bug-cachestat-hangs-dying-daemon.md)
- [A contended lock took two commits per holder](bug-handover-commits-twice.md)
- [One stopped shard kept a mount from all healthy shards](bug-stopped-shard-blocks-session.md)
- [An unanswered grant counted as a lost lock](bug-unanswered-lock-grant.md)
- [A lock passed without its holder's writes, and the unlock succeeded](bug-unlock-without-writes.md)
- [A client that did not read kept its stream](bug-unread-stream-is-kept.md)
- [Locks that no process took were not reclaimed](bug-unreclaimed-locks.md)
- [Waiters outside the log lost their order, and held up non-blocking requests](bug-deferred-lock-claims.md)
- [A region's expiry removed the markers of held locks](bug-expiry-removes-lock-markers.md)
- [A short cool-down starved a slow mount's lock](bug-short-cool-down-starves-lock.md)
- [An unmount left markers that ended local locks](bug-unmount-leaves-lock-markers.md)
- [A stale marker starved a lock's waiter](bug-stale-lock-marker.md)

## The mount: names and directories

- [Kernel caches under leases](kernel-caching.md)
- [Replies that a pause makes late](late-replies.md)
- [What the kernel does with its own copy of an inode](discarded-replies.md)
- [Directories in use follow other mounts' renames](directories-in-use.md)

Bugs:

- [A concurrent lookup cancelled a directory's move](bug-concurrent-lookup-cancels-move.md)
- [Creates in its new parent gave a moved directory a second node](bug-creates-split-moved-directory.md)
- [A rename failed with ENOTEMPTY because the kernel had a directory below itself](bug-directory-below-itself.md)
- [Two mounts claimed one hard-linked job](bug-linked-job-claimants.md)
- [A rename failed with EINVAL by an outdated ancestry](bug-rename-outdated-ancestry.md)
- [RENAME_NOREPLACE saw both names of a moved file](bug-no-replace-sees-both-names.md)
- [A busy mount gave a moved directory a second node](bug-busy-mount-splits-directory.md)
- [A spent retry belonged to a thread, not to a call](bug-spent-retry.md)
- [The supervisor followed an outdated path](bug-outdated-walk.md)
- [`link` reported an existing source as absent](bug-link-count-of-zero.md)
- [After a scan, renames detached mounts and getcwd stayed wrong](bug-scan-evicts-used-names.md)
- [A hidden caller detached the mount on a hard link (open for 3 s)](bug-hidden-caller-detaches-link.md)
- [A listing started its timeouts after their lease](bug-listing-starts-late-timeouts.md)
- [`mkdir` of a moved directory failed with ESTALE](bug-mkdir-of-moved-directory.md)
- [A directory that another mount moved had two kernel nodes, or a dead one](bug-moved-directory.md)
- [A rename failed with ESTALE if its retry waited over a minute](bug-queued-rename-retry.md)
- [Several mounts won one rename, and a renamed file had two kernel nodes](bug-rename-winners.md)
- [Renames between directories wait for each other on one mount (not fixable)](bug-serialized-renames.md)
- [A stat found a name that its own mount was unlinking](bug-stat-beside-own-unlink.md)

## The mount: pages, sizes and mappings

- [One state machine per inode for its pages and size](content-state-machine.md)
- [Which reads bypass the page cache](direct-reads.md)
- [Dirty pages against direct I/O and other mounts](mapped-pages.md)
- [Pinned pages of writable mappings](pinned-pages.md)
- [Zeros after another mount truncates a log](truncated-logs.md)
- [A truncation that had not finished zeroed another mount's append](unfinished-truncations.md)
- [Joining the parts of an append](split-appends.md)
- [Buffers, sizes and flags of AIO and io_uring](asynchronous-calls.md) (patches: [asynchronous-calls-unknown-buffers](asynchronous-calls-unknown-buffers.patch), [asynchronous-calls-writes](asynchronous-calls-writes.patch))

Bugs:

- [An appender raised the size during a read of the padding](bug-appender-raises-size-during-read.md)
- [An expired lease splits a large append](bug-expired-lease-splits-append.md)
- [The supervisor's drop lost a read into a mapping](bug-expiry-drops-pinned-pages.md)
- [A failed asynchronous write truncated the file](bug-failed-async-write.md)
- [A failed read returns part of a record (open)](bug-failed-fill.md)
- [`ftruncate` and `fallocate` deadlocked with a fill](bug-late-pin-deadlock.md)
- [A slow write-back was refused before Linux 6.16](bug-late-write-back.md)
- [A store to a file with capabilities deadlocked two mounts](bug-mapped-capability-deadlock.md)
- [Two readers of a mapping livelocked](bug-mapped-readers-livelock.md)
- [A mapped page undid a change that committed after its lease](bug-mapped-store-undoes-late-change.md)
- [An older descriptor missed a save](bug-older-descriptor.md)
- [An open lost a read into a mapping](bug-open-loses-read-into-mapping.md)
- [A read that overlapped a truncation returned zeros](bug-read-during-truncation.md)
- [A read into a mapping was lost](bug-read-into-mapping.md)
- [`lseek` to an outdated end](bug-seek-end.md)
- [Full request queues deadlocked a mount](bug-request-queue-deadlocks.md)
- [A `flock` outlived its exited holder](bug-flock-outlives-exit.md)
- [Many open files kept expired pages, and blocked reads ended the mount](bug-watchdog-at-scale.md)
- [A change after `fchmod` deadlocked with another mount](bug-size-pin-deadlock.md)
- [Another mount's append landed inside a large one](bug-split-append.md)
- [`stat` returned an old size after another mount had seen the new one](bug-stat-misses-extension.md)
- [A store that followed a write to the same bytes was lost on Linux 6.1](bug-store-after-cached-write.md)
- [A store zeroed appends after a truncation](bug-store-after-truncation.md)
- [Mapped stores beside another mount's append](bug-stores-beside-remote-append.md)
- [A mapping of an `O_SYNC` descriptor stalled another mount](bug-synchronous-mapping.md)
- [A follower's read ended inside a record, or failed with `EINTR`](bug-torn-follower-read.md)
- [A reader of lost writes read on after the end of a session](bug-follower-reads-lost-writes.md)
- [A failed `open` truncated a running program](bug-truncated-running-program.md)
- [Zeros when the supervisor could not open the inode](bug-unreachable-inode.md)
- [Ignored flags of `pwritev2`](bug-write-flags.md)

## The mount: processes and callers

- [Surviving a dead or paused mount daemon](mount-supervisor.md)
- [Callers that the daemon cannot identify](hidden-callers.md)
- [syncfs](syncfs.md) (patches: [syncfs-fuseblk](syncfs-fuseblk.patch))

Bugs:

- [A dead daemon's lookups failed with ENOMEM](bug-dead-daemon-fails-queries.md)
- [A dead daemon's rename replaced a later save](bug-dead-daemons-rename.md)
- [An exiting daemon erased held locks from the lock record](bug-exiting-daemon-forgets-lock.md)
- [The supervisor took other sleeps for a wait on a lock](bug-false-lock-wait.md)
- [A hidden caller's `ftruncate` succeeded without effect](bug-ftruncate-without-effect.md)
- [Callers that /proc hides, and creates, escaped the checks at the commit](bug-hidden-caller-permissions.md)
- [A hidden creator's loss keeps other hidden callers from reading](bug-hidden-creator-blocks-readers.md)
- [A hidden fchmod dropped the set-group-ID bit after a restart of the daemon](bug-hidden-fchmod-after-restart.md)
- [A hidden root of a user namespace took a file of the real root](bug-hidden-namespace-root-takes-file.md)
- [A hidden caller's `open` failed with ESTALE in a busy directory (narrowed)](bug-hidden-open-loses-two-races.md)
- [Three attribute changes of a hidden root differ from ext4](bug-hidden-root-attribute-differences.md)
- [A root that /proc hides failed beside other mounts' changes](bug-hidden-root-refused.md)
- [No hidden caller could read a rotated log after a lost append](bug-hidden-rotated-log-unreadable.md)
- [A mount that was killed during a notification could not be replaced](bug-killed-in-notification.md)
- [A hidden caller's exclusive create detached a nested mount](bug-lost-name-barriers.md)
- [A hidden caller's lookup starved on a name that kept changing](bug-repeated-lookup-starves.md)
- [A daemon that got SIGTERM lost its unlinked open files](bug-terminated-daemon.md)

## Limits and their evidence

- [The evidence for each documented caveat](caveats.md)
- [Attempts to remove caveats](caveat-attempts.md)
- [Statements that the manual has weakened](stronger-statements.md)
- [Limits of a mount that Linux imposes](kernel-limits.md)
- [Pages and sizes that a daemon cannot correct](kernel-page-limits.md)
- [The exact conditions of the mount's limits](mount-exact-cases.md)

## File data and space

- [Segment files against Pebble values](chunk-layout.md)
- [Replicating, repairing and collecting chunks](chunk-replication.md)
- [Extents, rollback and collection](extents-and-collection.md)
- [Rewriting mostly dead chunks](sparse-chunks.md)
- [Full disks](full-disks.md)
- [Hung chunk disks](hung-disks.md)

Bugs:

- [Reads and uploads failed, or waited for one group, while the session lived](bug-chunk-timeouts.md)
- [Repair of damage used up its own space](bug-damage-repair-without-space.md)
- [A damaged copy passed for the last copy of a chunk](bug-damaged-last-copy.md)
- [A drained node hid a full volume](bug-drained-node-counts-as-space.md)
- [Full nodes in two regions](bug-full-nodes-of-two-regions.md)
- [Rewrites under a snapshot took the space for repairs](bug-rewrites-use-repair-reserve.md)
- [A write that waited for space held its file](bug-space-wait-holds-file.md)
- [A failed copy kept its space](bug-failed-commit-keeps-chunks.md)
- [A placement group left the node with its last copy](bug-group-leaves-last-copy.md)
- [Replacing lost nodes filled a neighbour, or never began](bug-lost-node-fills-neighbour.md)
- [A damaged manifest lost chunks silently](bug-lost-table-in-manifest.md)
- [Data left a node before its replacement existed](bug-move-before-copy.md)
- [The loss of one node per shard lost file data](bug-one-node-per-shard.md)
- [A refill waited for a direct link](bug-refill-behind-failed-link.md)
- [An abandoned upload to a refilling group blocked its file during an outage (partly open)](bug-refilling-store-blocks-rollback.md)
- [Saves hung in placement groups whose nodes had no direct links](bug-saves-behind-relayed-links.md)
- [Two nodes without a shard lost saved data](bug-shardless-pair-acknowledges.md)
- [An upload with one copy blocked its file](bug-single-copy-upload.md)
- [A mount with a round trip above 1.5 s could read no chunk](bug-slow-link-chunks.md)
- [Groups of two dead nodes kept one copy](bug-two-dead-nodes-stay.md)
- [Replacing two lost nodes hid missing chunks](bug-two-lost-nodes-hide-chunks.md)
- [Large placement groups overfilled a neighbour](bug-uneven-group-sizes.md)
- [The scrub skipped a segment that the file system called corrupt](bug-unreadable-segment.md)

## Replication, disks and membership

- [A hung control replica blocked the uploads of its region](bug-hung-control-replica-blocks-uploads.md)
- [A hung or slow replica blocked tenants and failed snapshots](bug-hung-replica-answers.md)
- [Detecting an old or empty disk](lost-disks.md)
- [A restore is declared or detected locally](declared-restores.md)
- [Link failures and the choice of the hub](mesh.md)
- [TCP settings for long links](tcp.md)
- [Discovery addresses](discovery-addresses.md)
- [Changing apply without diverging](cluster-versions.md)
- [Upgrading without a stop](rolling-upgrade.md)

Bugs:

- [A new volume refused its first mounts after an election](bug-session-before-first-activation.md)
- [Added nodes destroyed a restored cluster that was running](bug-added-nodes-outvote-restored.md)
- [A changed address was reverted, and stopped a rolling restart](bug-changed-address.md)
- [The successor of a client that had detected a rollback could connect](bug-close-keeps-discarded-position.md)
- [A crashing hub node was never marked out](bug-crashing-control-node.md)
- [One damaged block discarded all replicas of a node](bug-damaged-block-discards-all-replicas.md)
- [A damaged OPTIONS file stopped a node](bug-damaged-options-file.md)
- [A slow hub kept every leadership and ended all sessions](bug-degraded-leader.md)
- [A node with 2 s of delay could not be removed](bug-delayed-node-not-removed.md)
- [The map of a discarded history froze the cluster map](bug-discarded-cluster-map.md)
- [Deletions of a discarded history removed live chunks](bug-discarded-deletions.md)
- [A restored node stored its removal from a discarded history](bug-discarded-removal.md)
- [The wrong nodes counted as witnesses](bug-empty-disk-as-witness.md)
- [An empty disk waited for nodes that its cluster.yaml lacked](bug-empty-disk-waits-for-unlisted-nodes.md)
- [A start on an empty directory invalidated the real disk](bug-empty-start-invalidates-disks.md)
- [A restored node discarded its replicas for a conflict that had ended](bug-ended-conflict-discards-restored-node.md)
- [Elections never ended on slow disks](bug-endless-election.md)
- [A fork within one term passed the followers' check](bug-fork-within-one-term.md)
- [Nodes that a restore had left out deleted restored files](bug-ignored-nodes-delete-chunks.md)
- [A leader with packet loss kept its groups for 20 s or more](bug-leader-behind-packet-loss.md)
- [The leadership moved to a node that had just become slow](bug-leadership-moves-to-delayed-node.md)
- [Logs kept for a down region filled the disk](bug-logs-fill-disk.md)
- [Logs kept for a hung disk filled the leader's](bug-logs-for-hung-disk.md)
- [Deletions under a snapshot exhausted the disks](bug-deletion-under-snapshot.md)
- [A snapshot schedule kept a full volume full](bug-schedule-keeps-deleted-files.md)
- [A returning node had no space for its Raft snapshots](bug-catch-up-without-space.md)
- [A node did not start on an exhausted disk](bug-start-without-space.md)
- [A damaged state had no space for its salvage](bug-salvage-without-space.md)
- [A moved node could not announce its address](bug-moved-node-with-old-map.md)
- [A rebuild stalled while the leader had no direct link to the learner](bug-rebuild-behind-failed-link.md)
- [A rebuild mixed two histories, or waited for a removed node](bug-rebuild-from-mixed-histories.md)
- [A rebuilt node accepted a discarded history after its restart](bug-rebuilt-node-forgets-other-history.md)
- [A rebuilt node made another discard its current replicas](bug-rebuilt-nodes-abandon-each-other.md)
- [`kivo node remove` said "has not been drained"](bug-removal-after-drain.md)
- [The removal of a dead node never ended beside an empty disk](bug-removal-waits-beside-empty-disk.md)
- [`kivo bootstrap` was refused after a failed first attempt](bug-repeated-bootstrap.md)
- [A mount that outlived a restore used other files](bug-restored-cluster-reuses-identifiers.md)
- [Nodes that were added after a restore got the IDs of ignored nodes](bug-restored-cluster-reuses-node-ids.md)
- [One unrestored node destroyed a restored cluster](bug-restored-regions-discarded.md)
- [`kivo node resume` did not cancel a waiting removal](bug-resume-during-removal.md)
- [A restart revived the joint configuration of a finished voter swap](bug-revived-joint-configuration.md)
- [A mount outlived the rollback of a shard](bug-rollback-of-one-shard.md)
- [The runbook left a client with one listed node](bug-runbook-leaves-one-listed-node.md)
- [A power loss right after a start needed all three regions](bug-second-power-loss.md)
- [A node that rebuilt by itself after a restore accepts the discarded history](bug-self-rebuilt-node-accepts-discarded-history.md)
- [A shard whose state was damaged in two regions never recovered](bug-shard-damaged-in-two-regions.md)
- [A slow replica kept its region lease and delayed the other regions](bug-slow-replica-keeps-lease.md)
- [`kivo node trust-disk` was refused after a disk replacement](bug-trust-disk-refused-after-swap.md)
- [`trust-disk` was refused with several nodes per region](bug-trust-disk-with-several-nodes.md)
- [A node that had missed a restore deleted the restored chunks](bug-unrestored-node-deletes-chunks.md)
- [Added nodes form a second quorum after a rollback](bug-added-nodes-form-second-quorum.md)
- [An unrestored node waited for nodes that were added after the backup](bug-unrestored-node-waits-for-added-nodes.md)

## Snapshots, backups and tenants

- [An emptied file reserved only its committed size](bug-emptied-file-reserves-committed-size.md)
- [A backup misjudged its repository](bug-backup-misjudges-repository.md)
- [An incremental backup missed a name without a file](bug-backup-misses-dangling-entry.md)
- [A restore dropped the mark of lost writes](bug-restore-drops-lost-writes-mark.md)
- [A new tenant takes a file with an outside link](bug-tenant-takes-outside-link.md)
- [A snapshot, or a file in one, was found by too little](bug-snapshot-found-by-too-little.md)
- [A revocation missed certificates, sessions and nodes](bug-revocation-misses.md)
- [A revoked administrator's change of an owner could apply late](bug-late-owner-change.md)
- [Snapshots: the cut and the retention of chunks](snapshots.md)
- [Building snapshots](snapshot-implementation.md)
- [Backups](backups.md)
- [Tenants and quotas](tenants.md)
- [An overwrite in a full tenant emptied the file](bug-overwrite-in-full-tenant.md)
- [A partial or interrupted overwrite in a full tenant lost bytes](bug-partial-overwrite-in-full-tenant.md)
- [A refilled log grew beyond the quota after a daemon restart](bug-refilled-log-regrows-beyond-quota.md)
- [A batch that waited for a quota failed with `EINVAL`](bug-blocked-batch-keeps-intent.md)
- [A restore reported `EDQUOT` before its own removals](bug-restore-refused-before-its-removals.md)
- [A large extended attribute kept a file from a local copy](bug-large-xattr-drops-local-copy.md)
- [A truncation after a daemon restart freed no quota](bug-trim-after-restart-frees-no-quota.md)
- [An emptied file could be refilled only by plain writes after a new session](bug-new-session-refuses-preallocated-overwrite.md)
- [Truncating an open log freed no quota](bug-truncation-of-open-log-frees-no-quota.md)
- [A truncated file grew back beyond the quota](bug-truncated-file-regrows-beyond-quota.md)
- [Truncations that kept or freed the wrong quota](bug-open-truncations-under-quota.md)
- [Refill ranges: a trimmed tail could not be written again](refill-ranges.md)
- [The quota of an overwrite lags its close, and is not kept before finalization (open)](bug-closed-overwrite-keeps-quota.md)
- [Large appends exceeded a quota several times over](bug-large-appends-exceed-quota.md)
- [Space that another shard had freed was refused](bug-freed-quota-is-refused.md)
- [An append past 1 PiB was lost, and failed unrelated locks](bug-append-past-size-limit.md)
- [Concurrent `kivo quota set` commands dropped a limit](bug-concurrent-quota-set.md)
- [Listings and backups failed with thousands of tenants](bug-tenant-listing-is-quadratic.md)

## Kubernetes, copy commands and the Go API

- [Overlapping restores left temporary links](bug-overlapping-restores-leave-links.md)
- [A watcher stalled after a gap, or exited after a restart](bug-watch-stalls-or-exits.md)
- [A watcher reordered events, failed to start, and delayed a writer](bug-watch-order-and-start.md)
- [The loop for `kivo watch` lost events](bug-watch-recipe-loses-events.md)
- [`kivo extract` read archives unlike tar and unzip](bug-extract-differs-from-tar-and-unzip.md)
- [The web guide answered 200 before a checked save](bug-web-guide-answers-before-save.md)
- [A CSI target is the volume or refuses writes](csi-standby.md)
- [kivo cp, sync and rm](bulk-commands.md)
- [Import](import.md)
- [Extracting archives](extract.md)
- [Directory watches](watches.md)
- [What nginx, PHP-FPM and WordPress do in a cut-off region](web-servers.md)

Bugs:

- [Client.Chown kept set-ID bits](bug-api-chown-privileges.md)
- [`Client.Chown` of a file with capabilities depended on write permission](bug-api-chown-under-caller.md)
- [`Handle.HoldsLocks` was missing from the Go API](bug-api-holds-locks-removed.md)
- [A bulk command ignored a `chmod` and a search permission](bug-bulk-command-permissions.md)
- [`kivo cp` and `rm` wrote under a lost lock](bug-bulk-command-under-lost-lock.md)
- [`kivo cp` missed stores to a mapping on the same mount](bug-copy-misses-mapped-stores.md)
- [The CSI driver kept a mount that a restore had left failing](bug-csi-keeps-mount-after-restore.md)
- [The CSI driver's marker followed copies](bug-csi-marker-follows-copies.md)
- [A read-only volume became writable after its mount was replaced](bug-csi-read-only-volume.md)
- [A running container never gets the replacement of a dead mount](bug-csi-republish.md)
- [An exiting supervisor deleted its successor's state file](bug-csi-state-file.md)
- [`kivo rm -r` refused a tree over 4,096 levels deep](bug-deep-tree-removal.md)
- [A bulk command emptied a directory that had left its tree](bug-directory-moved-out.md)
- [`kivo sync --delete` deleted its source after a daemon restart](bug-failed-probe-skips-operand-checks.md)
- [A hard link got the content of the file that replaced its sibling](bug-hard-link-of-replaced-file.md)
- [`kivo import` never finished a tree with access control lists](bug-import-with-acls.md)
- [One large extended attribute stopped a whole backup](bug-large-xattr-stops-backup.md)
- [Local copies of symbolic links and special files lost `security.capability`](bug-local-copy-loses-capability.md)
- [Bulk commands changed the lower layer of an overlay](bug-overlay-bypass.md)
- [A command deleted its source, repository or key](bug-command-deletes-its-input.md)
- [A local copy became zeros after a crash, and later runs skipped it](bug-local-copy-is-not-durable.md)
- [`--keep-existing` replaced a file that was saved during the restore](bug-restore-overwrites-new-local-file.md)
- [A restore did not replace a file with missing chunks](bug-restore-keeps-unreadable-file.md)
- [A repeated `restore --keep-existing` took its own unfinished work for the user's](bug-resumed-restore-keeps-unfinished-tree.md)
- [`restore --delete` emptied a tenant whose root had been renamed](bug-restore-empties-renamed-tenant.md)
- [A restore failed in a tenant that was more than half full](bug-restore-needs-quota-for-two-copies.md)
- [A restore of one name of a hard-linked file exceeded a quota](bug-restore-of-hard-link-exceeds-quota.md)
- [`restore --delete` refused a file with a renamed hard link](bug-restore-with-delete-refuses-renamed-link.md)
- [`kivo cp` replaced a saved file with one that had lost its writes](bug-copy-bypasses-lost-writes.md)
- [A killed copy leaves a partial file (open)](bug-partial-file-after-sigkill.md)
- [`kivo rm -r` failed with ENOTEMPTY for a directory that was moved out](bug-removal-reports-moved-directory.md)
- [A backup was emptied when its source directory was replaced](bug-replaced-source-directory.md)
- [A reused inode number linked two different files](bug-reused-source-inode-number.md)
- [A backup of a growing file had its old size and its new bytes](bug-rewritten-trailer.md)
- [A second `Connect` with one registerer panicked](bug-second-connect-panics.md)
- [`sync --delete` removed its own source](bug-source-in-subdirectory-mount.md)
- [`kivo sync current/ backup` stopped once `current` was switched](bug-sync-after-symlink-switch.md)
- [`kivo sync` refused a dangling or looping symbolic link without an upgrade step](bug-sync-of-dangling-symlink.md)
- [`kivo sync` of a symbolic link to a directory copied nothing](bug-sync-of-symlink-source.md)
- [`kivo sync` omitted or deleted files after a symbolic link was switched](bug-sync-omits-files-after-symlink-switch.md)
- [A copy wrote temporary files into a directory that had left its tree](bug-temporary-file-in-moved-directory.md)
- [`kivo sync` stored a torn copy of a growing file](bug-torn-growing-file.md)

## Monitoring and administration

- [The state of an upgrade was inferred outside the control log](bug-upgrade-state-inferred.md)
Bugs:

- [A delayed administrative request undid a later one](bug-late-administrative-request.md)
- [A crashing node raised no alert](bug-crashing-node-raises-no-alert.md)
- [No alert for an early failed close](bug-early-failed-close.md)
- [`kivo fsck` reported lost chunks after a node was added](bug-fsck-outdated-map.md)
- [`kivo fsck` passed a damaged file that was being written](bug-fsck-skips-written-files.md)
- [`kivo status` called a volume without any chunk healthy](bug-healthy-without-chunks.md)
- [A hung disk raised no alert](bug-hung-disk-alert.md)
- [No alert reported lost chunks](bug-missing-chunks-alert.md)
- [`kivo node` commands were answered from an outdated map](bug-node-commands-use-outdated-map.md)
- [Any host could profile a node](bug-profiles-without-authentication.md)
- [A relayed link made the volume degraded](bug-relayed-link-status.md)
- [A retired authority stayed trusted](bug-retired-authority.md)
- [`kivo status` followed the map of a node that a restore had excluded](bug-status-follows-ignored-node.md)

## Performance and scale

- [What the fixes of version 5 cost](costs-of-version-5.md)
- [Following the bottleneck at peak load](scale.md)
- [What starts the spool's backlog](peak-backlog.md)
- [The tail at a load that one machine holds](tail-latency.md)
- [One client's writes stalled every shard](overload.md)
- [Work in progress goes first](work-in-progress-first.md)
- [A tenant's entry refused the confirmations that it carried](bug-tenant-entry-refuses-confirmations.md)
- [Blocked operations bypassed admission](bug-blocked-operations-bypass-admission.md)
- [One delayed call hung a very busy client](bug-full-result-table.md)
- [Where a node's CPU time goes, per request](request-cost.md)
- [Fewer entries, and less work for each](entry-cost.md)
- [The cost of the log and the mesh](message-cost.md)
- [Ordered reads and upload confirmations share entries](shared-entries.md)
- [What one shard can apply, and what it does with more](shard-cache.md)
- [A withdrawal visits only its session's write leases](withdrawal-scan.md)
- [A busy replica gets the cache of idle ones](cache-budget.md)
- [A name filter for directories of any size](name-filter.md)
- [What an entry costs under the mutex](apply-cost.md)
- [The CPU time of a replica](shard-path.md) (patches: [shard-path-huge-pages](shard-path-huge-pages.patch))
- [The cost of the log, the mesh and small chunks](log-path.md) (patches: [log-path-runtime-settings](log-path-runtime-settings.patch))
- [Receivers on the node's workers](receivers.md) (patches: [receivers-variants](receivers-variants.patch), [receivers](receivers.patch))
- [Reading the disk without the replica's mutex](preloads.md)
- [The CPU time and wake-ups of a mount](mount-cpu.md) (patches: [mount-cpu-variants](mount-cpu-variants.patch))
- [From 1.4 to 3.1 GB/s](chunk-bandwidth.md)
- [Round trips of real programs](program-traces.md)
- [Benchmark history](benchmark-history.md)
- [Measurements up to the first builds of version 4](benchmark-archive.md)
- [What a node does beside its requests](node-cost.md)
- [A busy replica writes no responses](busy-replica-writes.md)
- [A slow replica holds nobody, and a backlog moves no leadership](slow-replica.md)
- [Waiting reads and answers are indexed](indexed-waiters.md)
- [The return of a directory skips keys with their own lease](search-of-covered-keys.md)
- [What calls cost a saturated replica](cost-of-calls.md)
- [Where a save's time goes](save-phases.md) (patches: [save-phases-variants](save-phases-variants.patch))
- [The peak with version 5](peak-version-5.md)
- [What the fixes at the limits cost](cost-of-limit-fixes.md)
- [Where the time goes at full size](where-the-time-goes.md) (patches: [where-the-time-goes-slices](where-the-time-goes-slices.patch))

## Testing and the code

- [The simulation hung in a loop that never blocked](bug-simulation-never-preempts.md)
- [The audit read half a terabyte of holes](bug-audit-reads-sparse-file.md)
- [Verification](verification.md)
- [A simulation that replays from a seed](simulation.md)
- [Which test guards which guarantee](guarantees-and-tests.md)
- [What the checkers accept](verify-excuses.md)
- [Review of the tests that version 5 changed](changed-tests-version-5.md)
- [Delays and partitions in the dev cluster](dev-cluster.md)
- [Mount tests on another kernel](guest.md)
- [A cheap load generator and proxy](load-generator.md)
- [A 30-minute soak with client churn](soak.md)
- [Tests that fail by chance](flaky-tests.md)
- [Reading the code against its dependencies](dependency-review.md)
- [Which repeated code became one mechanism](shared-mechanisms.md)
- [Changes by version, in detail](changes-by-version.md)
- [A manual of half the length, and the cache that stayed in package mount](manual-and-names.md)

Bugs:

- [`kivo verify` passed while mounts disagreed](bug-audit-excuses-unreadable-files.md)
- [`kivo verify` excused failures that the promises do not](bug-excused-failures-in-verify.md)
- [`kivo verify` failed on a starved host without a broken promise](bug-verify-false-alarms.md)

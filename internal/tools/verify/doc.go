// Package verify runs worker processes against mounts, under faults, and leaves
// a history for package check. It uses only system calls and the kivo command.
//
// # Verdicts
//
// A run is inconclusive, and fails, if a check has fewer than 5 results that could have contradicted it, if half of all operations
// have an unknown outcome, if the audit is incomplete, if the search for an order of one name's operations takes over 60 s, or if a
// fault could not be injected or undone. With --max-extension, a run continues until it has that evidence and has injected every kind
// of fault. The seed fixes the faults and each worker's choices, but not their timing. kivo verify check DIRECTORY checks a history
// again.
//
// # Checks
//
// Check (workload):
//
//   - saved-files: save: new files of up to 10 MiB, probed from other mounts before, during and after. Rule: A saved file is complete
//     in every later read, stat and listing.
//   - edits: edits: files built by overlapping writes, appends, truncations and shared mappings, and renamed while open. Rule: The
//     same, and the writer reads back its unsaved writes.
//   - overwrite: overwrite: rewrites with and without O_TRUNC, some with unchanged size and mtime or through a hard link. Rule: read,
//     mmap and sendfile never return data that a saved write had replaced.
//   - relocated: relocated: the same in a tree that moves between parents. Rule: The same.
//   - ranges: ranges: unlocked rewrites of adjacent, unaligned ranges of one file. Rule: The same, for each range.
//   - replace: replace: rename over a name; exchange of files and of directories. Rule: Linearizable; the name never disappears;
//     content is complete.
//   - attributes: attributes: mtime, size, extended attributes, symbolic link targets. Rule: Linearizable.
//   - permissions: permissions: chmod and chown of files and directories, then open as another user; chown needs root. Rule: No call
//     is allowed or denied by permissions that had been replaced.
//   - names: names: create, link, mkdir, symlink, rename, unlink, rmdir, lstat and list on one name. Rule: Linearizable, including
//     each errno (porcupine).
//   - plain-create: creates: a create without O_EXCL in a new directory, ended by close, fsync or flock, races with creates, links and
//     unlinks. Rule: Linearizable. The report counts the creates that returned before their confirmation, and --min-accepted-creates
//     requires some.
//   - exclusive-create: exclusive: all workers create one name with O_EXCL. Rule: Linearizable, so one durable winner.
//   - spool: spool: deliver, list and claim by rename across shards. Rule: One claim and one name per job; untouched jobs are listed
//     once.
//   - directory-moves: moves: opposing moves at the same instant. Rule: The final tree has every directory once.
//   - directory-removals: removals: rmdir, or a rename over a directory, while a file is saved in it. Rule: A file whose save
//     succeeded still exists; a save fails only if a removal explains it.
//   - directory-times: directory-times: create, mkdir, rename, unlink and rmdir, and stat of their directory. Rule: No mtime is seen
//     both before and after a change.
//   - append: append: records of up to 1,020 KiB, by write from unaligned buffers and by writev, some with O_DSYNC; and followers.
//     Rule: Each saved record is there once, whole and in order; followers see prefixes.
//   - lock-exclusion: lock: flock, POSIX and OFD; shared and exclusive; blocking or not; overlapping ranges. Rule: No grant while a
//     conflicting lock is held.
//   - locked-updates: lock: read, write and unlock, of the locked file or another. Rule: All updates that landed form one chain.
//   - lock-handover: lock: the written file stays open and unsynced past the unlock. Rule: The next holder reads that write.
//   - fencing: fence: 16 locks held for up to 2 s, each guarding an unbuffered change in another directory. Rule: One chain; nothing
//     lands between two reads under one lock.
//   - ordering: ordering: pwrite, O_TRUNC, ftruncate and futimens, closed up to 1.5 s later. Rule: A change never undoes one that
//     started after it returned, and is saved if its close succeeds.
//   - publish: publish: write, ignore the result of close, perhaps append a second part, and rename or link; or rename first. Rule:
//     Linearizable; content is complete.
//   - open-unlinked: unlinked: descriptors held for up to 20 s. Rule: Reads, writes and fsync keep working.
//   - agreement: all. Rule: At the end, every mount reads every listed path of the run at the first attempt, and finds the same names,
//     content, mode, owner, link count and mtime. The audit changes nothing. After a fault or a failed call, it starts 30 s after its
//     mount has answered.
//   - snapshots: save, spool and replace, while a dev cluster takes a snapshot every --snapshot-interval and deletes random ones. Rule: After
//     the run, each kept snapshot passes kivo fsck --snapshot, and its mount has every change from before its command, none from after
//     it, none without an earlier one, one name per job, and the whole content of each file that was replaced since.
//   - watches: save, names and spool, while kivo watch follows one directory of each on a dev cluster, and is restarted with its cursor
//     in one region after another. Rule: Each acknowledged change has an event of its own, or lies in a reported gap; each event has a change.
//   - minority: all, and heartbeat: calls at a fixed rate, however many are blocked. Rule: A mount without a quorum saves nothing, and
//     answers nothing after 3 s.
//   - full-volume: all. Rule: At the limit of capacity, only operations that write file content get ENOSPC, and none 30 s after files
//     were deleted. A node whose whole file system fills also refuses creates, and fails this check.
//   - availability: all. Rule: No call fails unless its own mount was cut off, paused or killed in the last 30 s, or it is the first
//     to report a write that failed then, or opens a new file that such a write left unsaved, within 30 s and before the audit;
//     none waits 30 s after the last change of the faults, which overload can exceed. A lock is timed from its last grant to another caller, and a rename between directories
//     from the last success of one that was ahead of it on its mount. On a dev cluster, a mount that keeps its session and is not
//     being unmounted fails only calls that write or follow a failed write of their file.
//
// Register keys are busy, quiet or idle, so that recalls, per-key leases and whole-subtree leases are all in use. Reads use read, mmap
// or sendfile. A write counts as saved when its fsync returns, while its file is still open.
//
// # Faults
//
// Kind (effect):
//
//   - partition-region, partition-node, partition-mount: Traffic is dropped silently.
//   - cut-link, cut-one-way: One link between two regions, or one direction of it.
//   - kill-, pause- with region, node, mount: SIGKILL, SIGSTOP.
//   - stop-node, stop-mount: A clean shutdown and restart.
//   - flap: A region fails and returns 3 to 6 times, at periods around the lease term.
//   - kill-all: Every node, and half of the time every mount.
//   - wipe, old-disk: A node restarts on an empty disk, or on an earlier copy; it must become healthy in 100 s.
//   - corrupt-chunks, corrupt-tables: Bytes are flipped in every segment file, or every Pebble table, of a node.
//   - drain: All data moves off a node and back; needs two nodes per region.
//   - handoff: 30 forced changes of owner.
//   - handoff-crash: A region is killed while 12 handoffs are under way.
//   - crash-loop: A mount's daemon is killed 6 times, in the middle of transactions and uploads.
//   - repair-crash, drain-crash: Any node restarts while one is being rebuilt, or drained.
//   - collection-crash: A region is killed while deleted files are being collected.
//   - restart-survivor: A second region restarts while one stays down.
//   - full-volume: Files fill the volume, and are deleted; needs kivo dev up --capacity of at most 4 GiB.
//   - delay: One or both directions of a region or mount gain 0.1 to 4 s.
//   - late-reply-region, late-reply-mount: It is cut off while replies to its lease renewals are 2.3 to 2.8 s late.
//   - late-write: A mount's requests arrive just after its session has expired, and the shards learn of that at different times; needs
//     two nodes per region.
//   - lose-region: A region's nodes are wiped, with all that they sent to other regions in the last 1.2 to 1.8 s, while its mounts
//     still save.
//   - fail-disk: Every disk write of a node fails until it is restarted.
//   - unsynced-leader: The hub sends entries to one follower and fails to write them; that follower is cut off while the others
//     resume, and must not find its log forked.
//   - slow-hub: The links of the hub's nodes gain 0.1 to 2 s, for over 30 s.
//   - swap-crash: All nodes are killed as soon as a disk replacement is reported finished, and that disk's region stays down.
//   - overlap: Handoffs, then a region fails, then a mount fails too.
//
// Faults last 1 to 36 s, which spans the lease term, the session term and the promised recovery time.
//
// A dev cluster cannot lose disk writes that the kernel has accepted, or slow a disk down; that needs separate machines, or the
// clusters in virtual time. Adding and removing nodes have tests of their own, but no fault here.
package verify

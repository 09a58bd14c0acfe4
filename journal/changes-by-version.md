# Changes by version, in detail

The [changelog](../CHANGELOG.md) has the upgrade steps, the incompatible changes and a summary. This entry lists the single fixes and changes of speed.

## Version 4

### Faster

- A save of a new file takes one round trip instead of two, after `kivo upgrade finalize`. Its create no longer holds up the other calls in its directory.
- A lookup or a change whose metadata must be read from the disk no longer delays the other reads of its shard.
- A busy node batches its Raft messages and its syncs of small chunks, and reads chunks more cheaply. That saves about a tenth of its CPU time, and adds about 1 ms to a commit under load.
- The first scan of a tree that another region has published by `rename` or by a symbolic link takes about two round trips, instead of one per name.
- The first write to an existing file, and the `close` of an empty or synced one, no longer wait for a commit. So an overwrite takes one round trip instead of two.
- A save in a directory that all regions use waits for the farthest region once instead of twice.
- A file that only one region locks is locked with no round trip, in any directory. A contended lock passes between regions up to a round trip sooner.
- A mount that is a log's only appender reads its unsaved appends with no round trip.
  If it is cut off or its host dies, other mounts' saves of that file wait for about 10 s instead of 3.
- A read within the committed size of a log no longer waits for the mount's buffered appends, and a large append no longer recalls other appenders.

### Fixed

- A mount could still find a name that other regions had seen removed, while the thread that removed it waited for a processor.
- A listing whose buffer was slow to fault in could make the kernel serve outdated names and attributes for a second. `ls -l` now takes one more request to the daemon per entry.
- A node on an old copy of its data directory could pass for a restart while a region was down, which lost the later saves.
- Early in a region's outage, uploads went to two nodes that share no shard although a safer group existed.
  The documents no longer claim that file data always survives the loss of one node per shard.
- A spool with a backlog slowed its own listings down until it stopped draining, and a mount that died during a delivery stopped all consumers for 3 s.
- A spool across shards starved the mounts of the hub's region for as long as the others used it.
- When hundreds of mounts wrote one file in place, a write waited over 30 s.
- A replica without its state could be elected through a leadership transfer.
- A metadata store without its manifest marker was silently replaced by an empty one.
- A moved node stayed unreachable while another process accepted connections at its former address.
- `kivo node remove` never finished for a node with 2 s of delay.
- `RWF_APPEND` through io_uring, AIO, a 32-bit program or a hidden caller overwrote another mount's append, and `RWF_NOAPPEND` appended.
- A failed asynchronous write could undo another mount's change of the size.
- A hidden root of a user namespace could change an open file that another mount had given away.
- A write by root of a user namespace cleared the set-group-ID bit after another mount's `chgrp`.
- The extended attribute `security.kivo` is no longer reserved.
- `rename` and `link` no longer fail for an intact file that a dead mount had mapped or open for appending, nor after a clean unmount beside a writer.
- PHP and Python no longer copy a new file that lost writes over a saved one, also between bind mounts or when the daemon dies during the `rename`.
- A mount that only read a file through an `O_RDWR` descriptor no longer discards the buffered writes of a paused one.
- `close` no longer changes a ctime that `stat` has shown after a write, which made git list fresh files as modified.
- The `close` of a killed process no longer raises `KivoCloseFailed` if the file is saved.
- A container that restarted after a failed publish could save files on the node's disk.
  A CSI target now refuses writes unless it is the volume.
- Containers got `ENOTCONN` when the supervisor of their CSI mount died, and their mappings kept old data if the daemon died too.
- A lock that was granted or partly released while a mount's daemon was exiting was lost without an error, so its holder could write beside the next one.
- A call could fail with `EPIPE` instead of `EIO` just after a mount's supervisor had died.
- A failed republish could leave a pod terminating. The CSI health and statistics of an absent volume are now `NOT_FOUND`.
- One failed scrape raised `KivoCloseFailed` or `KivoReplicaDiverged`.
- `KivoNodeDown` and `KivoNodeRestarting` no longer need the job name `kivo-node`.
- The configuration accepts quoted numbers and `http_listen: off`, and its errors name a tab or a no-break space.
- `df -i` showed no used inodes.
- After another mount's rename of a working directory, `getcwd` kept the old path or failed, and the mounts below it were detached.
  The mount now follows the rename.
- After another mount's truncation, a read through the page cache could return zeros beside a local append. It now fails with `EINTR`.
- On a starved host, a store to a mapped file that the same mount had truncated could zero another mount's saved append.
- A follower of a log could read zeros when it or the appender was starved of a processor, and `sendfile` could miss a save just after a restart of the daemon.
- `cat` never reached the end of a log that its own mount kept appending to.
- A pause of the mount let another mount's record land inside an append of up to 4 MiB.
- A read of Linux AIO or io_uring into a shared mapping was lost beside a write to the mapped file. It now succeeds, or fails with `EINTR` or `EAGAIN`.
- A direct read into a shared mapping was lost beside a write to the same page, if it was from another file system or a 32-bit program, or if a recall outlasted the lease of the pages. Before Linux 6.6, a store after a `write` could be lost without an error.

## Version 3

### Slower

- Saving a new file takes two round trips instead of one, because every create commits before `open` returns.
- Closing a new empty file takes one more round trip, and a shell's redirection into a new file two.
- An overwrite after `fsync` takes one more round trip.
- A `chmod` to the current mode now takes a commit.
- The first write to an existing file takes one more round trip.
- While a mount holds a lock, `kivo cp`, `sync` and `rm` change it by slower system calls.
- `ls -l` takes one more request for each entry.
- The copy commands check for moved directories. On a loaded machine, `sync` of 5,000 changed modes
  took 4.9 and 14.1 s instead of 1.2 and 2.3 s, and `cp -r` and `rm -r` over three times as long.
- A save of a file that another region has open for reading takes one more round trip.
- While a store refills, saves to its groups take a second round trip, so that a region's failure cannot leave their files blocked.

### Fixed

#### Lost writes

- A file that a dead or cut-off mount was writing takes no absent name either, unless that mount only appended. `shutil.move` no longer
  copies it with its directory.
- A synced file can be renamed after its writer's host dies, unless it was mapped.
- PHP and Python no longer copy an incomplete file after a `rename` that failed for lack of space or a lost lock, nor a `mkstemp` file
  between bind mounts or after a daemon's death. That includes a file below a moved directory, and one from PHP's `tempnam`, which a caller
  that is visible in `/proc` may also rewrite.
- After a refused `rename` of a directory, a file below it is readable again once it has been overwritten and saved. `kivo verify` excuses
  fewer errors after a lost write.
- A crash, a failback or a short pause of a node no longer loses unsaved writes, or blocks `ftruncate` forever, on a file that another mount
  writes too.
- A mount that was paused no longer serves its outdated writes in place of another mount's save. An `fchmod` through a read-only descriptor
  is saved by its `close`.
- A lost write fails the next `fsync` on any descriptor of its mount, so PostgreSQL no longer loses committed rows. It also fails Go's
  `Client.Close`, the first `rename` of a directory above the file, and the copy that PHP and Python make after a refused `rename`.
- A file that a dead or cut-off mount was writing no longer replaces another. A late report of a loss no longer blocks the `rename` of a
  file that another mount has rewritten.

#### Reads, writes and appends

- A caller in another PID namespace can `ftruncate` after `fallocate`, and keeps its supplementary groups across a restart of the daemon.
- `stat` no longer returns the old size during an extension that another mount has seen.
- A read of a mount's own unsaved appends always commits them, so another mount's late append fails no follower.
- `pwritev2` honors `RWF_SYNC` and `RWF_DSYNC`, and for callers that are visible in `/proc` also `RWF_APPEND` and `RWF_NOAPPEND`.
- Appends of over 1,020 KiB or 256 segments land whole, if the daemon sees their caller in `/proc`. Two mounts that read a mapping of an
  `O_RDWR` descriptor no longer livelock.
- `open(O_RDONLY | O_TRUNC)` of a running program fails without truncating it.
- After another mount's truncation, a follower no longer reads part of a record, nor zeros on a moved or unprivileged mount, and waits for a
  slow `fallocate` instead of failing with `EINTR`.
- Older descriptors, mappings, `sendfile`, io_uring and AIO see another mount's save as soon as it returns.

#### Mappings

- A store through a mapping no longer undoes the saved write, truncation or hole of a mount that was paused or cut off for a few seconds.
- Before Linux 6.6, a store through a mapping is no longer lost after a `write` to the same bytes while other threads use that page.
- Mapped stores, `lseek(SEEK_END)` and failed io_uring or AIO writes no longer destroy another mount's appends; a few
  cases remain.
- A `read` into a mapping is no longer lost after an `fsync` of that file or at an unlock. If the daemon sees its caller in `/proc`, it is
  not lost when another mount writes to the file either, but can fail with `EINTR`.
- A store through a mapping keeps `security.capability`, as on a local disk, and no longer deadlocks with another mount's write.
- An `open` of a mapped file no longer loses a concurrent `read` into the mapping.
- A dirty mapping of an `O_SYNC` descriptor no longer stalls other mounts.

#### Names and attributes

- `link` of a file that its mount has open for writing no longer deadlocks with another mount's `link` or `rename`.
- A pin also covers files and directories that were renamed in from another shard.
- Every create commits before `open` returns, so one that races another mount no longer loses writes, overwrites a later save or gives a
  lock two holders.
- ctime no longer goes back, and that of a write is the time of its commit, so incremental backups include it.
- `link` no longer fails with `ENOENT` beside an `unlink` of another name, and open FIFOs and directories outlive their unlink.
- An absent `security.selinux` gives `ENODATA`, so `ls -Z` shows the labels of later files.
- A `rename` that queues for over a minute no longer fails with `ESTALE`. After another mount's `chown`, the new owner can `fchmod` a file
  that is open for reading.
- One of several racing renames succeeds, however long their lookups take, and a file or directory that another mount renames keeps one
  inode in the kernel. On a privileged mount that sees its callers, a moved directory keeps its nested mounts and working directories beside
  creates in its new parent. A caller that `/proc` hides can `chmod` a renamed file, or set its times, without `ESTALE`.

#### Locks and sessions

- Queries, non-blocking readers and periodic signals no longer starve a waiter. Released ranges no longer cause `ENOLCK`, a lock that no
  process took is reclaimed, and many open files no longer stall locks.
- An unlock, or the `close`, `unlink` or `rename` of a locked file, commits the mount's buffered changes of all files. The unlock or `close`
  fails if one of them, or the lock, was lost.
- A process that held a lock on a dead mount can no longer write through a new one: changes fail until it closes that descriptor.
- A released lock no longer counts as lost after a daemon restart, a range unlock releases a lost lock, and a lock no longer outlives its
  `close`.
- A killed process exits only once its `rename`, `unlink` or other sent change is decided, so that change cannot undo the next lock holder's
  save.

#### Security and permissions

- Capabilities in another user namespace no longer bypass permission checks or keep set-ID bits.
- A retired authority is distrusted even by a process whose key pair is invalid.
- Creates, and changes by callers outside the daemon's PID namespace, including root, are checked against the permissions at their commit.
- Root of a user namespace that the daemon cannot see no longer changes an open file that another mount has given to an unmapped user,
  unless it is host user 0 or the mount has `--idmap`.

#### Failover and availability

- A busy writer, a stream of links or renames, or a bulk command no longer starves another mount's `rename`, `unlink`, `rmdir`, `utimes` or
  save. Many concurrent listings no longer stall a mount.
- A mount whose round trip to the other regions exceeds 1.6 s can fail over to them. A node that has just become slow no longer attracts
  leaderships, and one that loses many packets gives them up within seconds. A client that reads no responses loses its stream after 3 s
  once 8 MiB are queued.
- A hub with a slow disk, a slow link or a path MTU black hole gives up its leaderships instead of ending all sessions. Elections finish on
  slow disks and links.
- A dead mount's session expires even while the control leader keeps changing. A rebuild proceeds behind a failed link.
- While a shard has no quorum, a mount without locks whose session ended regains the other shards.
- Logs that are kept for a down region no longer fill the disk. Two regions resume after a second power failure that follows a start at
  once.

#### File data and space

- A placement group stays on a lost node that may have the only copy of a chunk, also if that node still reads, or failed during another
  region's refill.
- A placement group leaves lost nodes only after the checksums of its remaining copies have been verified.
- Reads and uploads wait for the chunk stores while the session lives, and an upload leaves a placement group without a quorum. `ftruncate`
  works after a loss for lack of space.
- While a region is down, uploads avoid placement groups that are refilling, where an abandoned one blocked its file.
- On a full volume, a refused write after `O_TRUNC` leaves the file empty and usable, as on a local disk. Go's `Write` returns the count of
  a partial write.
- `kivo node remove`, drains and rebalancing move nothing off a node before its replacement has reported a complete copy.
- Saves avoid placement groups whose nodes have no direct link to each other, and a mount with a round trip above 1.5 s can read and save
  large files.
- The data of a lost node no longer overfills its neighbours, and repair of widespread damage no longer runs out of space.
- File data follows the shards, so that it survives the loss of one node per shard. With several nodes per region, the upgrade
  moves data in the background.
- Saved data also survives the loss of two nodes without a shard: uploads to them wait for the third copy. Two dead nodes of a placement
  group are replaced if its third copy is complete.
- An upload leaves a full placement group for one with space. Full nodes in different regions count as a full volume, and added nodes
  relieve two full regions.
- A refill finishes behind a failed link, one failing deletion no longer stops the others, and the search for missing chunks begins 30 s
  after a start.
- `statfs` and the detection of a full volume ignore drained nodes.
- A damaged manifest of the chunk index, and a segment that the file system reports as corrupt, are repaired. An upload that only one store
  has space for no longer blocks its file.

#### Restores and rebuilds

- After a restore, an ignored node whose ID was reused no longer deletes restored data.
- A node that missed a restore deletes no restored chunk, even if it has a quorum with an added node.
- After a restore, an unrestored node does not wait for added nodes, those rejoin, and `kivo status` ignores their cluster map.
- A rebuilt node no longer makes another rebuilt node discard its current replicas.
- A node that rebuilds by itself after a restore also ignores the nodes that were added after the backup.
- A crash after a finished disk replacement no longer makes elections depend on the replaced disk.
- A node that missed a restore no longer makes the restored regions discard their metadata, and an empty disk no longer confirms an old
  copy. A restarted node does not wait for a peer of its own region. The cluster map keeps changing after `kivo node trust-disk`.
- A node that returns after a restore or `kivo node trust-disk` no longer deletes file data that the volume still refers to.
- Nodes that were added after a backup no longer make the running, restored cluster discard its replicas, or delete its file data. A
  restored node does not store its removal from the discarded history.
- A shard whose state is damaged in two regions recovers from the third, also if that one lags, and a damaged `OPTIONS` file is repaired. A
  mount is also refused after the rollback of a single shard.
- Damage to a node's metadata state rebuilds only the shards that it affects. A truncated table no longer keeps the node from starting.
- `kivo node trust-disk` works with several nodes per region. Two regions resume after a second power loss right after a start.
- Nodes that start once on empty directories, or a restore of one node at a time, no longer invalidate the real disks.

#### Administration and monitoring

- `KivoNodeRestarting` fires for a node that keeps crashing. A rebuilt node still ignores a discarded history after its restart.
- A cut-off node no longer answers `kivo node` commands from an outdated map. `kivo node trust-disk` works after a recent disk replacement.
- `KivoCloseFailed` and the alert on checksum mismatches also fire for an event before the first scrape.
- A hub node that keeps crashing is marked out. A relayed link is a warning in `kivo status`.
- `kivo node remove` no longer fails with "has not been drained" after a late report.
- `kivo owner` refuses a path in a mount of another cluster than the configuration's.
- `kivo status` is not healthy once a file's chunk is found in no region; the new section `files` counts them. `kivo fsck` checks files that
  are being written, and follows a change of the cluster map.
- A node announces a changed address, so its rolling restart keeps the volume healthy, and `kivo node add` keeps that address.
  `kivo node resume` cancels a waiting `drain` or `remove`. `kivo bootstrap` can be repeated after a failed first attempt.

#### Mount processes and Kubernetes

- A restarted daemon fences its predecessor, whose calls can no longer undo later saves, and resumes its lock waits instead of failing them.
- The CSI driver replaces a mount that a restore has left failing. Root of a user namespace keeps the set-group-ID bit of a file that its
  group cannot execute, as on a local disk.
- A restarted daemon answers its predecessor's lookups and other queries of metadata, which failed with `ENOMEM` or `ECONNABORTED`.
- Open unlinked files survive a `SIGTERM` to the mount daemon. An unlinked file also stays while an `O_PATH` descriptor or a bind mount
  holds it.
- `mount.kivo` accepts `noexec`, and so the fstab option `user`. `kivo mount` replaces a killed mount whose calls hang.

#### Copy commands

- `kivo cp`, `sync` and `rm` change nothing through a mount that has lost a lock, nor in the lower layer of a FUSE overlay.
- `kivo cp` and `sync` fail a growing file whose earlier bytes change, and no longer link a name to another file's content; nor does
  `import`. They leave the CSI driver's marker alone, and continue past an extended attribute that the destination refuses.
- `kivo cp` and `sync` fail if an error hides whether their operands overlap; `--delete` could remove its source after a daemon restart.
  Local copies of links and special files keep `security.capability`.
- `kivo cp` and `sync` fail instead of omitting or deleting files when a symbolic link anywhere in the source's path is switched.
- `kivo cp`, `sync`, `rm`, `RemoveAll` and the CSI driver change nothing in a directory that has been moved out of their tree. A replaced
  source directory fails instead of emptying its copy. `sync --delete` refuses a source in a `--subdir` mount below its destination. Copies
  include stores to mappings, and obey a `chmod` during the run.
- Paths with access control lists no longer end an `import` early.

#### Go API

- `Connect` no longer panics on a `Registerer` that an earlier client used. A client's metrics are registered from `Connect` to `Close`.
- Go's `WriteFile` no longer fails with `EIO` beside another client's `Remove`. A synced mapping of a stopped mount no longer blocks the
  `rename` of its file.
- A read through the Go API that overlaps a truncation no longer returns zeros.

## Version 2

### Slower

- Writes wait for each region that retains its lease: a save in a directory that all regions use takes
  the longest path, also from the hub. `lease_retention: off` in `node.yaml` restores the previous behavior for that node.
- A mount that rarely lists or calls `stat` on a directory that regularly gets new files asks a replica each time.
- The first change of a file that another region owns takes one more round trip. A write on a cut-off mount waits for its lease.
- A `chmod`, `chown` or `utimens` to the current values needs the file's write lease, and so a round trip if another region owns the file or
  changed it last.
- A rename between busy directories, such as a claim from a spool, takes one more round trip, because the mount no longer reads names from
  the caller's memory.

### Faster

- A file that is published by `link` and `unlink`, such as a Maildir message or a git object, stays with its directory's owner instead of
  going to the hub.
- A region whose commits take 250 ms or more gets its subtrees back. It used to pay a round trip for every lookup in them.
- A region that keeps reading a directory that others write retains its lease, so its lookups, listings
  and `ls -l` stay local. `kivo owner` shows the retaining regions, in the new JSON field `retained_by`.
- A save in a directory that regularly gets new files no longer waits for a dead mount that had used it, unless that mount
  used it often. A dead mount's pending create delays only its own name.
- Reading a file above 4 KiB right after its `close` takes no extra round trip.
- Listing a changing directory again, such as a spool, transfers only the names that changed.
- Small saves no longer wait behind a large file that the same mount is writing.
- In a directory where only the owner's region locks files, a lock takes no WAN round trip. If
  that region is cut off, other regions wait up to 10 s to lock there. `kivo locks` shows a lock that is held for under 250 ms only as a
  write lease.
- Subtrees follow the region of the mounts that write them, also while those mounts use another region's node.
- A mount that is a file's only appender reads its unsaved appends without a commit, so `tail -f` on the same mount no longer costs each
  append a round trip.

### Fixed

#### Lost writes

- Mounts buffer changes only under write leases, so a late `close` no longer undoes another mount's later change.
- A write that fails with `ENOSPC` no longer undoes a later saved write or makes the file unreadable, and a refused `chmod` loses no
  buffered writes.
- Descriptors whose writes were committed in the background keep working after a restart of the mount's daemon.

#### Reads, writes and appends

- A follower of a log no longer reads zeros after another mount truncates the log.
- The manual now states how long an older descriptor can miss another mount's save. Version 1
  had the same bounds.
- The mount used to join large appends by reading the caller's memory, which stored unwritten bytes and dropped the next write when
  `RLIMIT_FSIZE` shortened a call. It now takes data and names only from FUSE requests.
- `sendfile` sees everything that a `read` of the file has returned, and `stat` during a truncation no longer returns a replaced size.

#### Mappings

- A store through a mapping no longer undoes a `write` to its page, from the same mount or another, also on Linux 6.1.

#### Names and attributes

- A `rename` is atomic across regions. One region could see the old name gone while another still missed the new one, for up to a round trip
  or a lease.
- A create that loses its name to another mount's `rename` no longer writes to the renamed file.
- `stat` of a directory shows every completed change; its times and link count used to lag by up to 1 s. For a directory under frequent
  writes it takes a round trip outside the owner's region.
- Handoffs and failures no longer detach mounts inside the volume. For that, a lookup that the end of a session or daemon cuts short can
  fail with `ENOMEM`.

#### Locks and sessions

- Time in suspend counts against leases and sessions. A resumed client or node used to serve stale data and keep its locks.
- The next holder of a lock sees the last one's writes and mapped stores in all files, not only in the locked one.
- A file whose buffered create failed can no longer be locked. Two racing creators of a lock file could both hold it.
- Open unlinked files of a cut-off mount outlive a failover of the control leader. A mount with more than 262,144 open files no longer stops
  collection.

#### Security and permissions

- A faulty client can no longer stop a shard by reusing an inode number or naming another file's chunks.
- After a `chown` on another mount, the former owner's calls fail and the new owner's calls by path succeed. An unprivileged write clears
  set-ID bits and capabilities that were set after the `open`. ctime no longer goes back at `close`.
- The new owner's `fchmod`, `fchown` and `futimens` on an older descriptor succeed after any user's `stat` of the file.
- A write by a user outside the file's group clears a set-group-ID bit that another mount has just set.

#### Failover and availability

- With several nodes per region, a hung disk in the hub no longer delays the end of sessions and the recovery of renames.
- A client that overloads one shard, as with small random writes, no longer stalls other shards, `kivo status` or its node's leases. Clients
  of that shard get equal shares of it.
- A mount leaves a node whose replies are late before its write leases expire there; `fsync` and `close` could fail with `EIO`. It keeps its
  node and its cache through refused requests and pauses of about 1.5 s. `kivo_client_shard_moves_total` counts the changes of node.
- When a region is lost and the nearest survivor is overloaded, half of the lost region's mounts use the other survivor.
- A handled signal interrupts only lock waits. During a failover, `fsync` and reads used to fail with `EINTR`, and changes with `EIO` on
  SIGINT or SIGTERM.

#### File data and space

- A file that grows quickly by small appends moves its data to the chunk stores. About half could stay in the metadata store.
- Space returns after truncations and overwrites in place: a file's chunks take at most 2.5 times its data plus 32 KiB. After the upgrade,
  one background pass applies this to existing files.
- A hung chunk disk delays reads by about 2 s, once, and no longer blocks the recovery of a dead client's write.

#### Restores and rebuilds

- A power loss while a node starts can no longer make it rebuild a store, on file systems that reorder directory changes.

#### Administration and monitoring

- `kivo node compare` no longer times out when a leader changes or a message is lost.
- `kivo status` shows the cluster version.
- A panic in apply stops only its replica, and shows in the log, in `kivo status` and as `KivoReplicaFailed`.

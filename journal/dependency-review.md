# Reading the code against its dependencies

Each part was read by a model that had not written the code, beside the source of the dependency. A mismatch counts as a fault.
"Test" names a test that failed before the fix. Everything under "held" is reasoned from the source.

## etcd raft 3.7.0 (`raftgroup`)

| Fault | Consequence | Fix | Test |
|---|---|---|---|
| With asynchronous storage, Raft sends vote requests before the candidate's term is durable. It delays only the candidate's own vote, and the other two votes are a quorum without it. | A leader that crashes during a slow sync forgets its term. It can win that term again and log other entries under the same index and term, so **replicas diverge**. The test shows the forgotten term; the divergence is reasoned. | Vote requests wait for the sync. An election takes one more sync. | `TestCandidateDoesNotLeadBeforeItsTermIsDurable` |
| Before a campaign, Raft scans the log from the applied index that it was told. That index moves once per apply message, but the log was truncated to the flushed state, which can be further. | A replica that applies a backlog **panics** when its leader dies, which is when it is needed. | Truncation stops at Raft's applied index. | `TestReplicaCampaignsWhileItAppliesABacklog` |
| `ReportSnapshot` names a follower, not a transfer. A cancelled transfer reported its failure after its successor had begun. | Each transfer would cancel the one before, and none would finish. | Only the latest transfer reports. | `TestSupersededSnapshotTransferIsNotReportedAsFailed` |
| A leader that had stepped down, with its `Ready` still pending, passed a proposal to Raft, which forwards it under the original sender. | The receiver dropped the whole envelope, with the messages of other groups. | The check reads Raft's state. | `TestFormerLeaderDoesNotForwardProposals` |
| An acknowledgement moves a probed follower's next index to just after it. The leader made one up from a restarted follower's applied index, which is far behind its log. Raft also answers a message of an earlier term with an acknowledgement of index 0. | After a restart, whole snapshots went to followers that had every entry. This review missed it; a restart with 150 million files showed it. | The applied index counts only for a follower that would get a snapshot, and index 0 is dropped. | `TestFollowerThatReplaysItsLogGetsNoSnapshot`, `TestAcknowledgementOfIndexZeroStartsNoSnapshot` |
| A leader counts entries against its uncommitted limit until it has applied them. | A leader with a hung disk would commit through its followers, and then drop every proposal after 64 MiB (reasoned). | It transfers the leadership after 2 s of lag. | Written with the fix: `TestLeaderWithAHungDiskTransfersItsLeadership` |

What held:

- **Storage contract.** Responses are delivered after their write and all earlier ones of the group. `Storage` shows only durable
  entries, and is read only below the unstable offset, so an overwrite in flight is never seen. Returned slices are clipped and never
  overwritten. Only reads for an append come back empty, which `maybeSendAppend` tolerates; the apply and scan paths would panic.
- **Commit index.** It is not synced by itself, but it is with each configuration change. A leader proposes a change only after
  applying the one before, so no replica can campaign with a configuration that is two changes old.
- **Early commit.** Both copies are durable and of the current term, and each replica had its copy before it could vote in a later term.
  A later configuration is committed behind the entry, so its leaders have the entry too. The synthetic heartbeat never exceeds the
  durable log, and its response never reaches the leader.
- **Snapshots.** The streamed view is at or after the index that Raft asked for, and after the change that added the receiver. Raft
  accepts an acknowledgement of a later index. A crash between the ingestion and the log reset is repaired at the next start.
- **Reads.** Raft's read index is not used, because a follower can be ahead of the leader's commit index. The role is published before
  the entries of the same `Ready`, which the control log's leader check relies on.
- **Elections.** Followers do not tick, so Raft's vote lease would never end; `ForgetLeader` ends it, and is allowed because reads use no lease.

## Pebble 2.1.7 (`raftgroup`, `kv`)

| Fault | Consequence | Fix |
|---|---|---|
| An ingestion that overlaps a memtable waits for its flush while it holds a sequence number, and commits are published in order. | Installing one group's snapshot stopped every group of the node for a whole flush (reasoned). | The state is flushed before the ingestion. |

What held:

- Without a WAL, a batch lies in one memtable and memtables flush in order, so a crash leaves a prefix of whole batches.
  `OnlyReadGuaranteedDurable` reads only tables, which become visible after the manifest is synced. Truncation relies on both.
- An ingestion syncs its links and the manifest, and its excise flushes an older range deletion first. Flushable ingestion, which needs the WAL, is off.
- Values are copied before their closer or iterator is released. An iterator's error surfaces in `Close`, which every scan checks before
  it returns. An iterator over a batch does not see later writes. A clone shares its root's version and sequence number.
- A view pins its memtables and tables until it is closed. That costs space during a long scan, and nothing else.

## gRPC 1.86.0 (`transport`, and the streams of `shardserver`, `router` and `chunk`)

No fault was found. What held:

- Each stream has one sender and one receiver, and `CloseSend` runs on the sender.
- `SendMsg` encodes before it returns. No statistics handler or retry is configured, so a message may be reused afterwards.
  Decoding copies out of pooled buffers; the chunk codec takes its own references.
- The client's keepalive interval (10 s) is above the server's minimum (5 s), and static windows turn off the other source of pings.
- A custom dialer turns off the proxy variables of the environment. `TCP_USER_TIMEOUT` is set by gRPC on plain connections and by Kivo on wrapped ones.
  Linux also applies it to a closed receive window, which reset a chunk stream whose server waited 5 s for memory. Those streams now allow 30 s.
- A connection's window is returned on receipt, so a stream that is not read cannot block the others. It can hold 32 MiB.
- A keepalive ping waits behind its connection's socket buffer. A connection whose backlog takes over 5 s to drain, and on which
  the peer sends nothing meanwhile, is closed; its calls are retried.

## Linux syncs, Pebble and gRPC (`chunkstore`, `chunkserver`, `chunkclient`)

| Fault | Consequence | Fix | Test |
|---|---|---|---|
| After a failed writeback Linux marks the pages clean and keeps them readable. A later sync succeeds. | After a process crash, recovery indexed a record that was not on disk, even in place of an acknowledged retry. | A failed write syncs the index past it. Recovery drops the page cache before it reads (reasoned; the test covers the first half). | `TestRecordOfAFailedSyncIsNotReplayed` |
| Any two stores that had never finished a refill took each other for the founders of a cluster. | Two successors of a moved group **acknowledged a chunk that had been rolled back**. | Only in a group that has never moved. | `TestNewStoresOfAMovedGroupAreNotFounders` |
| A reader added up denials from different placements. | A replaced node with an old map and a lagging node made a live chunk look collected: `EIO` instead of a wait. | Reads carry the placement version. | `TestDenialsUnderDifferentPlacementsDoNotProveAbsence` |
| `FailedPrecondition` meant "full until collection", but the transport returns it too. | A node with another protocol version or cluster file caused `ENOSPC`. | Another code. | `TestTransportRefusalIsNotAnAnswer` |
| One `EIO` marked a chunk damaged, and only a peer's copy cleared the mark. Peers skip damaged chunks. | A readable last copy was never replicated. | Damage repair first rereads the local copy. | `TestTransientReadErrorDoesNotCondemnTheOnlyCopy` |
| Writers did not know which groups a moved or wiped node may acknowledge. | With a region down, saves to those groups waited for its return. | Nodes report their unready groups and map version, and writers avoid the rest. | `TestWritersAvoidGroupsThatCannotAcknowledge` |

What held:

- **Directories.** A segment's entry is synced before its first record, and its removal before the index forgets it. The index is synced
  before a segment is removed, and renamed before it is removed. `fdatasync` covers the size of an appended file.
- **Torn tails.** A record is checksummed with its location, and a segment is never written again after a restart or a failure. Small records
  share sectors, so the store assumes that rewriting a sector leaves its old or its new content, as Pebble's log does.
- **Pebble.** `LogData` with `Sync` is not an empty batch, and syncs all earlier ones. A crash loses a suffix of batches, so a cursor is never
  ahead of the chunks that it covers. A failed log write ends the process. This format tells a corrupt log from a torn one.
- **gRPC buffers.** The codec takes its own references in both directions. `Slice` of a whole buffer returns the same object, which no reader
  modifies. A pooled record is reused only after the last forward has freed it, and the writer changes only its header and padding.
- **Races.** Compaction cannot revive a deleted or dropped chunk. A read that loses its segment looks the chunk up again. Repair can revive
  only garbage, which gets a new sequence and is swept again. A leftover group goes only after three assigned nodes have applied all of it.

Left as it is: an upload that chose its group just before that group lost its quorum waits for a region to return, because its reference may be logged.

## The changes for peak load (`kv.Cache`, `shard`, `chunkstore`, `chunklink`)

A second reading covered the code that was written for speed, against the contracts above and the release rule.

| Fault | Consequence | Fix |
|---|---|---|
| With deferred writes, the stored state lags the applied index. Raft was told the applied index for a snapshot, and the log is kept only from there. | A large snapshot could be too old for the log when it arrived, again and again (reasoned). | Raft is told the stored index. |

No loss or wrong answer was found. What held:

- **Record cache.** A key stays pinned until its flush is in the store, so a scan that overlaps a flush sees one value of it. A write
  during a scan detaches the scan first. A flush is one batch with its applied index, and a partly applied batch is never flushed.
  Checksums, configuration changes, snapshots and `Close` flush first.
- **Derived caches.** Every write of a name, of a parent and of a new inode or chunk key passes the hook that updates the queue
  listings, the parent cache and the presence filter. Resolving an intent does too. A restored state starts with new ones.
- **Queued calls.** A read takes its fence when it starts, which is no earlier than its arrival. A queued acknowledgement can only
  shorten a lease. A remembered released value dies with the key's last sublease, and each change, fence or loss recalls all of them.
- **Direct I/O.** Addresses, offsets and sizes are aligned, and every batch ends in `fdatasync`. Filling with zeros starts after the
  appended bytes. A segment takes no write after an error. Recovery replays only verified records, whose checksums include their location.
- **Chunk streams.** Requests are numbered under the lock that orders their sending, each is completed once, and an acknowledgement
  follows the sync. The two acknowledgements of an upload come from different regions.

Two assumptions remain. The last partial block of a segment is written again with the next batch, so a power cut must not damage a
sector that is being rewritten with the same bytes. And Linux must drop cached pages after a direct write (known behaviour; its source
was not read). If either fails, a checksum catches it and the copy is repaired.

## Linux FUSE and go-fuse 2.12.1 (`mount`, `supervisor`)

Read against `fs/fuse`, `fs/aio.c` and `mm/truncate.c` of Linux 6.12, and `notify.c` and `fuse_dev_do_write` of a later mainline tree. The
source of the tested kernel, 7.3, was not available; it differs from 6.12 at least in `sendfile` on direct descriptors and in `stat` during a truncation.
The tests were written with their fixes, and not all were run without them. [Discarded replies](discarded-replies.md) has the faults that this reading missed.

| Fault | Consequence | Fix | Test |
|---|---|---|---|
| A store notification overwrites a dirty page. | **A write through a mapping lost its last byte.** | The store carries no data. | `raised_size_keeps_mapped_writes` |
| A late `READ` reply fills pages that later readers use. | Stale data after a pause. | [Late replies](late-replies.md) | `TestLateReplyFillsNoPage` |
| `fcntl` can set `O_APPEND` on a cached descriptor, whose writes the kernel splits at pages. | Torn appends. | `O_RDWR` descriptors use direct I/O, so their reads cost a request. | `append_flag_set_by_fcntl` |
| A direct write is split after 256 pages or segments (found by a second reading). | **Torn appends**: an unaligned MiB, a long `writev`. | The first part appends the whole call from the caller's memory. Holding it back instead would hide acknowledged data if the rest never came. | `split_appends` |
| With `HANDLE_KILLPRIV_V2`, a direct write leaves `security.capability` to the daemon. | A changed program kept its capabilities. | The first write removes them. | `write_removes_capabilities` |
| A drop waits at a locked page, and nothing drops pages at an abort. | Pages outlived their lease in five ways. | [The supervisor](mount-supervisor.md) | `TestMountWithoutSupervisorServesNoStalePages`, `TestWatchdog*` |
| go-fuse answers one name in the root itself. | That file could not exist. | Requests reach go-fuse with another ID for the root. | `TestKernelAssumptions` |
| Closing any descriptor releases the process's POSIX locks. | One from before a daemon restart did not. | It releases them through the others. | `TestKilledDaemonIsRestarted` |

What held:

- Buffers exceed the kernel's minimum for a read and the largest reply. Error replies have no body. No handler returns `ENOSYS` for `FSYNC` or `FLUSH`.
- Closing a cloned descriptor fails only the requests that it has read. `EAGAIN` to an interrupt requeues it, and is ignored once the request is answered.
- A notification that overtakes a `GETATTR`, `SETATTR` or `LOOKUP` of a known inode cancels its timeout. A zero timeout is always expired.
- Only direct reads and writes name a lock owner. A lock wait that returns `EINTR` is restarted by the kernel.
- Each worker has its own `ProtocolServer`, and none but the first sees `INIT`. On Linux no request size depends on the flags that are negotiated. ID-mapped mounts stay off.

### A second reading of the mount

It covered late replies, page fills, size changes, permissions, truncation, renames and the supervisor, against `fs/fuse` and `fs/aio.c` of
Debian's Linux 6.12, and `notify.c` and `file.c` of later mainline trees. go-fuse was not read again. Only Linux 7.3 was run.

| Fault | Consequence | Outcome |
|---|---|---|
| The split direct write, above. Go aligns large buffers, so no test had sent one. | With `O_DSYNC` on three mounts, 22 of 45 unaligned 1 MiB records were torn, and 36 of 45 of 300 segments. | None of 90 after the fix. An append of 256 bytes or more now reads `/proc`: its median went from 25 to 54-73 µs on a loaded machine. |
| A blocked size change was detected through `/proc/self/task/TID/syscall`. | Under another PID namespace's `/proc`, `sendfile` after an append **hung** on its own locked page (reproduced). | It reads the thread's state through `/proc/thread-self`, and has a timeout. No test keeps this. |
| `io_submit` was first called for a reply. | Where it always fails, a `READ` would be repeated forever (reasoned). | The daemon calls it at start. |
| The lookup of a rename's target ended with the request of its source. | A slightly later answer cost another round trip (reasoned). | It has its own timeout. |
| Not every kernel drops pages after a direct write. | Read-ahead can leave a mapping with the page from before its own mount's `write` (reasoned). | A documented limit. |

What held: the AIO ring's events are used in the kernel's order, and a timerfd completes a poll in its interrupt. A reply with a positive
error field is refused before its request is looked up. A store raises the size before it copies, and a failed copy leaves the page as it was.
A `GETATTR` of the supervisor never waits for a reload, so reloads, size changes and direct writes form no cycle.

The append fix was wrong, and is removed. A call that `RLIMIT_FSIZE` shortens at the end of a page or segment looks like the first part of a
split one. The daemon appended the whole buffer, and then acknowledged the next `write` as the second part without storing it.
Promise 7 now ends where one request does, and `short_appends` keeps the case.

## CSI 1.14 (`csi`)

| Fault | Fix |
|---|---|
| Publishing an absent volume gave `INTERNAL`. | `NOT_FOUND` |
| `CreateVolume` with another mode or owner succeeded. | They are recorded: `ALREADY_EXISTS`. |
| A missing access mode, unsupported mount options and `mutable_parameters` were accepted until the mount. | `INVALID_ARGUMENT` |
| An error repeated the value of a mount option, which may be secret. | It names the key. |
| `ENOENT` in the middle of a deletion counted as success (no test). | It fails, and the retry continues. |
| `CSI_ENDPOINT` was ignored (`TestCSIEndpointDefaultsToTheEnvironment`). | It is the default of `--endpoint`. |

`checkRefusals` tests the first four. Two departures remain. A single-node volume can be published twice, which pods that share a claim on
one node need. And one name under two `parent` parameters gives two volumes, because nothing indexes names.

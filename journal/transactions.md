# Transactions and directory moves

## Problem

A rename can touch four shards: two directories, the moved inode and the replaced one. It must be atomic, take one commit,
survive the death of its client at any point, and never make a directory its own ancestor. All of the choices below were
reasoned, not built both ways; the tests at the end are what was run.

## One message for all participants

The first plan had a step type for each side: "set this entry" and "change that link count", with the planner keeping them
consistent. That lets a planner bug corrupt link counts, and needs a check that both sides balance. Now a transaction is at
most two entry changes. Every participant gets the same message and derives its own link changes from it, so the two sides
cannot disagree. The same code (`stage`) serves a local transaction, a prepare and a resolution.

A test that mutates operations at random then found a remaining hole: a client that claims to remove a remote entry, and
commits without the other shard, could drop the last link of an inode that a local entry still named. Inodes now count
their remote links, so each shard stays consistent by itself whatever a client sends.

## Ancestors as preconditions, not a global lock

The starting design took the control log's lock, read the destination's ancestors, moved, and unlocked: two commits before
the call returns, and one move per round trip for the whole volume. It also has a hole. If the holder dies after its entry
applied but before other regions confirmed it, the next holder can still read the old parent under a valid lease. Closing
that needs ancestor reads through the log, which is a third commit.

Instead, each ancestor's `(directory, parent)` is a precondition, prepared under a shared lock, while the moved directory
is locked exclusively. A move takes one commit, unrelated moves run in parallel, and stale reads only cause a retry. The
cost is that the ancestors' shards become participants. The global lock remains, taken after a first conflict, so that
opposing moves do not abort each other for ever. Safety does not depend on it.

## Planning from stale facts

The kernel looks a name up before it unlinks or renames it. Looking it up again would cost a trip in a shared directory, so
the planner uses whatever was last seen. A mismatch returns the actual entries, so a retry needs no lookup either. Replacing
or unlinking any local non-directory needs no retry at all; otherwise europe, at 70 ms, could lose for ever to east at 30 ms.

An error that depends on two names (`EEXIST` of `RENAME_NOREPLACE`, `EISDIR`) could be wrong if they were read at different
times: the source is seen, another client renames it to the target, and the target is seen. Such errors are confirmed by a
transaction that only checks.

Still open: if the target name keeps getting inodes of other shards, a far region can retry for long.

## Waiting or refusing

Prepares that wait could deadlock, so they refuse. A client's resolutions are not awaited, though, so its next operation can
meet its own intent. A prepare therefore waits for earlier transactions of its own session, which is a total order.

## What went wrong

- Listings would starve under a stream of cross-shard renames, since some intent always holds the directory. Locks carry
  their log index, and an unleased listing waits only for older ones.
- pjdfstest's `rename/24` failed: in a busy directory, whose link count may lag for other mounts, `stat` did not wait for
  the caller's own unresolved intent. The client now waits for its own resolutions on that directory.

## Evidence

`internal/txn` drops or delays every subset of the prepares, and of the resolutions, of six operations, and runs 3,600
opposing moves with lost and late messages while fsck runs. Each of these rules was removed in turn, and a test failed each
time: the shared lock on ancestors, the logged refusal, "one commit decides", and rmdir's lock on the listing.

On the dev cluster (load average about 90 on 32 cores, one run each), two clients per region moved random directories of
different shards into each other through the Go API. No directory was lost, and no region starved:

| Directories | Moves done in east, west, europe | p50 | Slowest |
|---|---|---|---|
| 10, for 45 s | 754, 196, 79 | 37, 111, 224 ms | 1.9 s |
| 200, for 30 s | 1,070, 348, 158 | 39, 109, 232 ms | 1.3 s |

West and europe take about three commits here. The likely cause is that they read the ancestors one by one, with no lease on
directories that keep moving.

Outside programs ran on FUSE mounts of a build whose placement policy put every new directory in another shard than its
parent's:

| Program | Result |
|---|---|
| pjdfstest, 24 files at a time | All 8,798 tests pass, with no exception |
| fsx, 3,000 to 5,000 operations; fsstress from three regions in one directory, without `sync` | No failure; `kivo fsck` is clean |
| `git clone`, then `git fsck` and `git status` in another region | Clean |
| `rsync -aHX`, `cp -a` and `tar -xp` of Go's `src/net`, with links and attributes added | A dry run of rsync from another region, with checksums and nanosecond times, shows no difference |

# Client writes: buffering, chunks beside the commit, and the inline limit

All figures are from the dev cluster (30/70/80 ms, one node per region) on a shared 32-core machine. "Alternating" means
three rounds of each build on fresh clusters, at a load average of 120 to 170, so tails and throughput are noisy.

## One trip for a save

A save is one `Write` operation: create, truncate, extents and attributes. The first version stored chunks and then
committed, which costs two trips above the inline limit. Now an awaited commit is submitted while its chunks upload.

16 KiB saves through mounts, measured, alternating, in ms (floor 30/30/70):

| Build | Round | p50 east/west/europe | p99 east/west/europe |
|---|---|---|---|
| Store, then commit | 1 | 72/72/152 | 95/87/160 |
| | 2 | 76/77/156 | 93/110/182 |
| | 3 | 70/70/151 | 78/77/158 |
| Chunks beside the commit | 1 | 38/38/78 | 73/81/132 |
| | 2 | 37/37/78 | 47/47/92 |
| | 3 | 44/44/83 | 66/61/103 |

One run of each at a load average near 30 gave p50 68/68/148 and 35/35/75, the latter with p99 39/39/82. An empty file
through the Go API took 33.9 ms in east and a 16 KiB one 34.3 ms, so nearly all of the distance to the floor is in the
commit itself and not in the chunk or the mount.

## A slow upload must not fail a close

The plan was to fail `close` when recovery rolls back an unconfirmed upload. Recovery starts after 1 s, which a chunk store
failover or a congested link exceeds, so that would have turned slowness into lost writes. Instead (reasoned, then tested
by holding a client's chunk connections):

- A commit goes beside its chunks, or behind an unconfirmed commit, only if its data is still in memory and it has no
  appends. After a rollback the client uploads new chunks and submits the same commits again, stored first.
- A refused upload does not imply a rollback, since recovery confirms if any store has a copy. Repeating the commit then
  would apply it twice, around another client's write. The client therefore waits for the decision with an empty `Write`,
  which the shard blocks until then, and reads it from the result of `ConfirmUpload`.
- A file that has freed a stored chunk cannot be repeated, and so pays the second trip; see the next section.

## Saves above 4 MiB

At first each full chunk was freed once it was stored, so a 5 MiB upload from a slow source paid two trips at `close`.
Now a commit retains its stored chunks while they fit a quarter of the write buffer, 32 MiB by default, and frees all of
them when they do not. Up to 16 MiB, formerly 8, may still be uploading when the commit is submitted.

Trips of `close` 500 ms after the last write, counted in virtual time by `TestCloseTakesOneTripAfterEarlierChunksAreStored`:

| Size | 1.4 MiB | 5 MiB | 13 MiB | 37 MiB |
|---|---|---|---|---|
| Before | 1 | 2 | 2 | 2 |
| After | 1 | 1 | 1 | 2 |

Two other designs were rejected by reasoning. Referring to the stored chunks again fails, because a rollback makes them
garbage for good. Sealing a stream every 32 MiB would give one trip at any size, but holds the buffer for two trips, which
halves a stream's throughput on a long link.

## What one save sends

A save is a lookup, a commit and, above the inline limit, a chunk and its confirmation. Three things came on top:

- The absent name was leased, so the create recalled it from its own mount: an invalidation and an acknowledgement. A client now declines that
  lease in a directory that it changes. With fewer heartbeats, an inline save went from 6.5 to 4.2 packets (`TestPacketsOfIdleClientAndOfSave`).
- The create of an open file was committed after 10 ms. On overloaded hosts a save then took 1.33 commits, which added load when it hurt most. The
  delay is now 100 ms, which lengthens the race for the name and nothing that is promised.
- Reading the file back fetched the extents that the client had just written: 6% of the reads of the publisher mix. They are now cached from the commit.

The lookup stays: `open` must report `EACCES` or follow a link, and a lease on a whole shared directory would be recalled by every create. So do the
two commits per file of `tar x`, because it creates with `O_EXCL`, which must be durable on return.

## Inline limit

Saves through the Go API from east, measured, alternating. Server CPU is that of all three nodes, with 300 concurrent savers.

| Size | Path | Server CPU per save (µs) | Saves/s | p50, one saver (ms) |
|---|---|---|---|---|
| 4,096 B | inline | 598, 796, 795 | 3,935, 3,589, 2,897 | 34.0, 35.8, 36.2 |
| 4,097 B | chunk | 2,585, 1,765, 1,758 | 1,106, 2,850, 1,722 | 38.5, 36.1, 37.7 |
| 4,097 B | inline (limit 16 KiB) | 780, 998, 868 | 3,171, 2,616, 2,277 | 35.8, 36.9, 38.9 |
| 16 KiB | chunk | 2,690, 1,730, 1,816 | 1,166, 2,818, 1,775 | 45.1, 36.1, 37.1 |
| 16 KiB | inline (limit 16 KiB) | 2,053, 2,168, 2,061 | 1,854, 1,343, 1,760 | 35.2, 38.8, 37.9 |

Latency is the same on both sides. A chunk costs about 1 ms more CPU whatever its size, and inline data costs about 0.1 ms
per KiB, so they meet near 14 KiB. These runs are too short for compaction, which rewrites inline data and not chunks. The
limit stays at 4 KiB for that unmeasured reason; 8 KiB is the value to try in a steady-state run. Appends travel inline up
to 64 KiB, because their chunks must be stored first, which is a whole trip.

## What a client may show before the commit

Buffered changes are overlaid on the committed state. The overlay is taken before that state is fetched, and applying it to
a state that already includes it changes nothing, so no lock is held across the fetch. Two kinds of change were overlaid
at first and were wrong:

- **Attribute changes by path.** `kivo verify` found two mounts that saw two `utimensat` calls in different orders. A change
  whose call is still waiting is now hidden, and readers wait for it.
- **Appends.** The size was reported as committed size plus buffered appends. That can end inside a record that another
  client appends first. `stat` and reads now commit buffered appends. The cost is a trip for a program that calls `fstat`
  after each append.

## Creates that lose a race

A buffered create that finds the name taken is bound to the existing file by the shard. If that file lives in another
shard, the client copies the chunks and submits the commits there.

If the name has become a symbolic link, `close` at first failed with `EEXIST`, which POSIX does not allow. The options (reasoned):

| Option | Verdict |
|---|---|
| Replace the link, or keep the file without a name | Undoes an acknowledged `symlink`, or loses data behind a successful `close` |
| Keep the file under a conflict name | `close` succeeds and the next `open` does not see the data; a spool would deliver the extra name |
| Make `symlink`, `mknod` and `mkdir` first flush every mount's buffered create of the name | Exact, but two commits for each, and one more for every create whose absent name was not leased |
| Follow any link | The target depends on the caller's root, mounts and `openat2` flags, which FUSE does not pass on: a symlink race with the kernel's defences off |
| Follow a link to a name in the same directory (chosen) | Exactly the order `symlink`, then `open`. Whoever can plant such a link can replace its target too; sticky directories and `O_NOFOLLOW` are checked |

In every other case (another link, a directory, a special file, no write permission, a removed parent) the serial order
makes `open` fail or leaves the volume. The descriptor then fails with `EIO`, as for any unsynced write that is lost, and the log has the cause.

A second fault hid here. Responses arrive when they are released, not in order. A commit chained to a create that lost its name
fails with the create's `EEXIST` and waits for nothing, so it could be answered first and fail the descriptor just before the relocation.
Racing calls on real mounts hit that now and then. Failures are now handled in the order of the commits.

## Failure: `chmod` by path joined buffered writes

To give `tar` and `cp -p` one commit per file, every attribute change of a file with buffered writes committed with those
writes. A review found that this included calls by path from unrelated processes, which must be durable and visible on return;
a test even asserted it. Only changes through a descriptor are buffered now.

## A lookup of a buffered create

A client answered lookups of a name from its own buffered create. If another mount had meanwhile created and saved that name, a new `open`
here read an empty file. `kivo verify` saw it twice in 2.1 million operations, during a one-way cut that delayed the commit. The local answer is
now given only under a lease on the name's absence, which another mount's create must recall first. Otherwise the lookup waits for the commit.
That costs one trip for a program that opens or stats a file by name between creating and closing it, and nothing for a plain save.

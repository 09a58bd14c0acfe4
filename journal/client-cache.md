# Client cache

Figures are from the dev cluster (30/70/80 ms, one node per region) on a shared 32-core machine, through mounts.
"Alternating" means three rounds of each build on fresh clusters, at a load average of 120 to 170.

## One rule for leased and unleased facts

A call may use a fact that is leased now, or whose request was sent after the call began. The second half lets a lookup
use the inode that came with its name, and needs a logical clock, because two events can share one instant of virtual time.
A miss joins another caller's request only in the hope of a lease; if none comes, it sends its own. Keys whose last answer
was unleased never join, so a hot file costs each caller one trip and not two.

Warm reads from europe of 200 files at depth 6 that east wrote, p50, measured, alternating. The uncached build sets
`Request.is_uncached` on every lookup; the local replica still answers most of them.

| Build | `stat` | open, read, close |
|---|---|---|
| Uncached | 16.2, 11.9, 10.2 ms | 15.3, 10.3, 9.6 ms |
| Leases | 4, 4, 4 µs | 81, 68, 68 µs |

A mistake: the "other clients are changing this directory" flag was cached with the directory. Nothing invalidates it, so
the kernel never cached names in a tree that had just been written, and a warm `stat` took 520 to 640 µs. It now lapses after 1 s.

## A mount's own recalls

A request is exempt from its own mount's recalls, because the kernel holds directory locks that their notifications need.
The response can then contradict a name that the kernel still caches. `kivo verify` found that for listings. Reading for the
same kind found renames: with the old name cached, `stat` found the new name and then the old one again.

Dropping the exemption would stall the loser of every race for one name, and every lookup under a lost subtree lease, until
the kernel's timeout of 1 s lapses (reasoned). So a lookup or a change of names waits only for the *other* name of another
mount's rename. Reads of inodes stay exempt, since a page drop waits for them; `fstat` can show a link count of 0 a moment
before the name disappears on that mount.

## Open without a trip

The kernel sends LOOKUP, GETATTR and OPEN for one `open`. Without a lease, each would be a trip. LOOKUP may now return
outdated attributes with a zero timeout, and OPEN and READ use what GETATTR fetched, for up to 500 ms and never across a
lock acquisition. That leaves one trip (reasoned; an append to a shared file measured two, the other being its commit).

The price is that a descriptor can miss a save on a file without a lease. `kivo verify compare` met that in 3 of 3,000 programs. On dev clusters
on a busy host, east overwrote a file that europe had open. The table has the start of europe's last stale read after east's `fsync`, in three runs.

| Read | Leased file | After 8 recalls, version 1 | After 8 recalls, version 2 | Bound |
|---|---|---|---|---|
| `pread` | never stale | 382 to 393 ms | 387 to 392 ms | 500 ms, `maxRecentAge` |
| `sendfile` | never stale | 1,783 to 1,877 ms | 1,493 to 1,868 ms | 3 s, the deadline of the pages |
| mapping | never stale | 1,414 to 1,815 ms | 1,740 to 1,819 ms | the same |

Neither way to remove it was built. A query per `read` adds two trips to reading a small changing file outside its owner's region, and cannot cover
pages. Leasing every open file makes each save wait for the farthest reader: 70 ms instead of 30 ms in east. Promise 2 is close-to-open, so the
bound is documented and checked. `compare` at first put an `fstat` before such reads, which checked no bound at all.

An open that pays no trip could miss a collection round. Revalidating after each round was the first design, but a reader
racing with a rename over its file would still have seen `ESTALE`. Instead, rounds ignore inodes unlinked in the last 10 s,
and a first open needs evidence under 2 s old that the inode had a link. That evidence was first kept in the cache entry, which
the client's own rename across shards removes; it now has a table of its own. A call that stalls between the lookup and the
open keeps the evidence fresh, and lists the inode in collection rounds meanwhile.

## Revalidation

At first, the first miss in a shard renewed up to 8,192 facts and waited for that. With 300 mounts of 10,000 facts each, that
is three million facts under the shards' mutexes in the seconds of a takeover, when the new replica holds none of their keys and
would log a lease for each (reasoned; a run with 924 mounts measured 800 ms per request in the server). Now no call waits for a batch.
The full batch follows a miss after a random 4 to 8 s, when the takeover or failback is over. Before that, three shards may each renew 1,024
facts, with subtree leases only, so that a hot code tree is not fetched file by file from another region. Idle mounts send nothing.

At peak load with the hub killed, revalidation was still 13% of a saturated node 8 to 14 s after the kill. So a miss that took over 250 ms
now starts no batch, and an overloaded shard gets only the reads that calls are waiting for (not measured by itself). One check per directory
instead of per fact would need a version that covers a directory's files, and subleases per directory; neither exists.

With 16 shards that is at most 19 requests per move, and 9 per node with three nodes in a region. With one node per region it exceeds
the goal of 10; one request for all shards of a node would fix the count and save no work.

## Quiet directories are fetched whole

With 1,008 mounts, 0.64 lookups per request reached the servers, most of them for code that each mount fetched name by name. A
lookup's response now gives the size of a quiet directory of up to 512 names. After two misses, and one per 16 names, the client
fetches one page with inodes and extents, and the leased listing answers absent names.

The kernel cannot cache such an absence, because a listing's invalidation names nobody. Remembering the answered names and
revoking them with the listing was rejected: a rename would then wait for notifications that its own lock blocks. A name that is
probed twice within a second gets a lease of its own in the background.

`8d948bd` against `3015e1a`, alternating, on an idle 32-core machine whose host delayed several runs. These commits also change the heartbeats
and the leases of new names. The publisher had 48 mounts and 1,800 requests/s; one run of the old build ended without a result, for an unknown reason.

| | Before | After |
|---|---|---|
| Cold `git status` of 4,940 files: requests (one local run) | 5,918 | 2,035 |
| The same from west, s | 1.70, 1.67, 1.73 | 1.37, 1.32, 1.39 |
| The same from europe, right after west's, s | 3.33, 3.20, 3.34 | 3.17, 3.11, 3.22 |
| Publisher: lookups/s at the servers | 1,096, 1,095 | 740, 747, 743 |

The guess that requests dominate `git status` was wrong for europe. A trace shows about 25 serial cross-region trips: a dozen for
names in `.git`, which west had just written, and one for each level at which the tree crosses into another shard.

## Failure: slow responses made a spool look quiet

The kernel caches no name of a busy directory, since a recall of one can wait 1 s for a lock. "Busy" lasted 1 s from when the
directory's *request* was sent. So once responses took a second, names got timeouts, recalls lapsed, and responses took longer. With 1,008
mounts that collapsed the spool at 24,000 requests/s (4,423 lapsed recalls), and after a failover, whose pause also looks quiet, at 8,000.

Every name now carries the flag, and it counts from arrival. A directory that the mount has changed four times while it was busy stays so for
10 s. The first version kept it for a minute after a single foreign write; six mount tests then timed out waiting for a cached name.
The second needed one own change and two busy reports 2 s apart; `BenchmarkWarmRead` met that by accident, and gave 40 µs for a `stat` instead of 3.

## Permissions of a busy directory

[Stale attributes](stale-attributes.md) has since removed the 500 ms for which the times were cached.

The kernel asks for the attributes of each directory on a path, to check its mode. The times of a busy directory have no lease, so that
was a request every 500 ms: a quarter of the requests of the publisher mix, each in series with the lookup. FUSE does not tell a permission
check from `stat`, but `/proc/TID/syscall` does. For calls that return no attributes the mount answers from the lease on the
mode, with a zero timeout. Every eighth such answer refreshes the times in the background, so a hot directory returns to the kernel's cache.

In the publisher mix with 9 mounts and 570 requests/s, reads of inodes and extents at the servers fell from 147/s (one run) to 29 and 28/s. A count by
kind attributes four fifths of the old ones to directories, and one fifth to [files that the mount had just saved](client-writes.md#what-one-save-sends).

## The target of a rename

A claim from a shared spool is a lookup of the source, a lookup of the target and a commit, under the kernel's lock for all of the mount's
renames between directories. The options (reasoned):

| Option | Verdict |
|---|---|
| Answer the target as absent, and let the commit check it | A `LOOKUP` does not say that it is for the target; for a source the answer would be wrong |
| Lease the likely target ahead | A killed mount would stall the next claim of that name, and every listing behind it, for a term |
| Lease it to the region only | Each claim that europe loses would make east's wait for europe |
| Look it up beside the source, for that system call only (built, then removed) | Needs a daemon that may read the caller's arguments; otherwise nothing changes |

Claim p50 with 9 mounts, one run each at a load average near 30: west 101 ms before and 70 after (floor 60), europe 222 and 148 (floor 140).
That gain was given up: the mount takes data and names only from FUSE requests, since reading callers' memory
[lost appends](dependency-review.md). Commit 4b00084 has the code.

## File data

Sequential read of a 512 MiB file, measured:

| Design | MB/s | Conditions |
|---|---|---|
| Fixed 256 KiB blocks, readahead | 716, 827 | one run in two regions, load average 15 |
| Fetches sized by the read (32 KiB to 1 MiB), readahead | 1,546, 1,544 | the same, load average 13 |
| The same | 445, 744, 388 | alternating |
| The same, without readahead or leases | 185, 149, 119 | alternating |

The same change took the p50 of a random 4 KiB read from 1.36 to 1.04 ms. A file of 100,000 appends of 200 bytes was read
from another region in 225 ms.

## Large directories

With 200,000 entries, from europe: `ls -f | head` took 36 to 119 ms and `ls -f` 0.8 to 1.3 s. `ls -l` took 56 to 74 s at a load
average above 100. In one such run 11 s went to waiting for pages, and most of the rest to 365,000 FUSE requests, 200,000 of
them the `getxattr` that `ls` makes for each file. The next page is now requested ahead; the noise of the machine hid its gain.

With a million entries, `ls -lU` from europe listed about 3,400 entries per second. Three causes, found from request counts
(one run of each build, load average 110 to 125; the first two were changed together, and each has a counter of its own):

| Cause | Change | Before | After |
|---|---|---|---|
| A replica evicted subleases at random, including those of the page being listed | Evict the older half of a sample | 14 metadata requests per 100 entries | 0.3 |
| `ls` asks each file for `security.selinux` until one says `ENOTSUP` | Answer that for an absent label; [undone](bug-absent-selinux-label.md) later | one `GETXATTR` per entry | 2 in all |
| The evictions filled the mount's 1,024 recall buckets, so `READDIRPLUS` gave zero timeouts | 65,536 buckets | 30 `LOOKUP`s per 100 entries | 0.8 |

Together they give about 13,000 entries per second. What remains is spread over the kernel, the notifications of evicted
names, and the replica's maps of subleases.

## Cold walks across shards

A page carries the inodes of its own shard only. `READDIRPLUS` also leases the names, so no lookup reached the replica, and
its prefetch of sibling directories never ran. The client now requests the other inodes of a page at once.

`find` from europe on 404 directories that east had imported seconds earlier, while east kept writing in the root,
alternating, load average 100: 7.5, 7.2, 7.5 s before and 0.9, 1.0, 1.3 s after. On a volume with no recent writes the gain
is small: 1.1, 1.3, 1.3 s against 1.0, 1.0, 1.1 s.

## Subdirectories of a busy directory

The kernel caches no name in a directory that other clients are changing, so every path below it paid a `LOOKUP`. A
subdirectory that has kept its name for 1 s is now exempt. With east creating a file in the root every 200 ms, a `stat` at
depth 4 from europe took 100 and 101 µs before, and 2.7 and 3.6 µs after (alternating; the writer had stopped in a third round).

It did not measurably help a `stat` of files whose own directory was just written. That stays uncached for up to 3 s, on
purpose: a notification for such a name can wait for the directory's lock until its timeout lapses.

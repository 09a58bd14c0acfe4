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

Absent names are not derived from a cached listing. A listing's invalidation does not name them, so the kernel could not
have cached the answer.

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

An open that pays no trip could miss a collection round. Revalidating after each round was the first design, but a reader
racing with a rename over its file would still have seen `ESTALE`. Instead, rounds ignore inodes unlinked in the last 10 s,
and a first open needs evidence under 2 s old that the inode had a link. That evidence was first kept in the cache entry, which
the client's own rename across shards removes; it now has a table of its own. A call that stalls between the lookup and the
open keeps the evidence fresh, and lists the inode in collection rounds meanwhile.

## Revalidation

After a failover, the first miss in a shard renews up to 8,192 of its facts in one request. Doing it when the lease ends
would make idle mounts add to the load of a failover. A test bounds rereading 60 files at 10 requests; one by one it would be 120.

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
| `ls` asks each file for `security.selinux` until one says `ENOTSUP` | Answer that for an absent label | one `GETXATTR` per entry | 2 in all |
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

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

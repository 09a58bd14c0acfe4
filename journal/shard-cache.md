# What one shard can apply, and what it does with more

**Method.** `kivo dev up --shards 1`, then `kivo bench save --api --clients 30 --rate 2000 --size 5KiB` for 8 s: 6,000 saves/s
offered to one shard, which is more than it can take. A 32-core virtual machine that ran nothing else, but whose host was
busy. Each pair of commits ran alternately three times; the ranges are those runs. Compare within a row only.

| Change, by itself | Saves/s before | after | Other effect |
|---|---|---|---|
| Write-back cache (`da5519b`) | 2,430–2,750 | 4,280–4,590 | apply 129–142 → 93–96 µs per entry |
| Queues and fewer progress reports (`d52dde1`) | 3,430–4,600 | 3,780–5,790 | recalls that timed out on healthy clients: 508–1,909 → 0 |
| Ordering only scanned tables, and a map for subtree leases (`ff33e1e`); 10,500/s offered | 5,840–6,880 | 9,050–9,540 | apply 63–71 → 52–55 µs |

## The cache

A profile showed the replica's mutex held for 5 s in 6, two thirds of it in Pebble. The data was all in the memtable. The cost
was the skiplist's cache misses: 3 to 15 µs per read on these machines. Most keys that a save writes live for one round trip
(the key lock, the undo record, the queue item, the stored result), or are rewritten by the next save (the directory, the counters).

- **A read cache alone** was rejected on paper: the short-lived keys would still be inserted twice, and grow the skiplist.
- **A cache inside `raftgroup`**, invisible to state machines, would need a lock across a whole batch to keep readers from seeing
  part of one. A shard's readers hold the replica's mutex, which apply takes next, so that deadlocks. The shard owns the cache instead.
- **Chosen:** writes stay in memory and are stored about once a second, with the index that they reflect, by another goroutine.
  The state has no write-ahead log anyway. A checksum, a change of configuration and a long scan flush first.
- **Resident ranges.** Tables that hold only work in progress are wholly in memory, so a miss needs no read and a key that is
  deleted before a flush leaves no tombstone. So are the entries of a queue directory while it is listed: each job that had passed
  through left a tombstone for every listing to step over. That gain was reasoned, not timed.

What is left is still cache misses, now in Go maps. The profile suggested that inserting into the ordered tree only when a scan needs it
would save a tenth, so it was put off at first. Together with a small map for subtree leases it raised the saturated rate by 45%.

## Overload

Each stream's goroutine took the replica's mutex for each request. Behind 300 of them, apply got one turn in 300, and a stream that
waited for one busy shard delivered no acknowledgement or heartbeat to any other. That is what timed out the recalls above. A request now
runs at once if the mutex is free, and otherwise joins a queue that gets 1 ms between batches of apply. Listings have a queue of their own.

A saturated shard is still unfair to the hub, whose clients wait seconds while the others' proposals are applied. A turn of half the last
batch's time (`64d348b`) gave 4,550–5,770 saves/s against 5,070–7,250 on a host that took away a fifth of the CPU time, and the hub still
waited longest. With no gain shown, it was removed.

Refusing requests at 8,192 proposals only brought them back as retries. They now wait in turn behind a window of 2,048.

The window does not protect the third replica, because the other two commit without it. In simulation, one that applies 1,000
entries/s under an offered 3,200 lost its lease; with the window cut to 32 while it lags, it keeps the lease and sets the pace.

**That test first passed with the throttle removed**, which exposed a bug. A replica resent its unapplied renewal twice a second, and
every copy counted. One that could propose but not apply, as with a hung disk, would never have expired, and writes to its subtrees
would have waited without limit. Only the first copy counts now.

## Fewer messages

Progress reports were 63% of all messages between nodes. One is now sent at once only if another region can be waiting for it, and
otherwise at most every 25 ms. Under the overload above, all messages from the hub fell from 42,000–58,000 to 17,000–40,000 per run.
The replicas of a node also renew at the same instants, so that their renewals share packets and syncs; that was not timed alone.

## Shared queues

A listing waits for every unreleased change of a name in its directory. With 1,000 mounts on one spool, some mount that held a job's
name was always slow or killed, so listings took a second. No new entry of a directory that other clients consume is leased now. A test shows
a claim behind a silent producer in under 100 ms; the effect at scale is in [scale.md](scale.md), together with the mounts' own fixes.

The next limit was the listing itself. With a backlog, reading pages took 2.2 s of a 6 s profile, under the mutex, and slower claims made the
backlog grow. Sharing the last page among listings helps only until the next change, about a millisecond. A listed queue's names now stay decoded in a
sorted slice that is merged with the changed names, so a page is a subslice.

## Subleases

300 mounts that bring 5,000 cached files each need 3 million subleases, and the table held 512,000. Each key is now stored once, and a client's
subleases are a map of integers. The limit is 4 million per shard, on 131,072 keys. Not timed alone.

After a hub failure at peak, revalidation still took 3.5 s of a 6 s profile on the node that the mounts moved to, and one request held the
mutex for its whole length. It now runs in steps of 64 facts with 0.5 ms per turn. A value that one client has revalidated is remembered with the
key's subleases, so the next mount's copy of that fact needs no read. One version per directory would need fewer facts, but a file's changes do
not reach its directory's record, and a sublease would have to cover a directory's inodes; that was not built.

# Rewriting mostly dead chunks

## Problem

A chunk keeps its whole size while one extent refers to it. Each transaction of a SQLite database left a few live pages in a chunk
of 2 MB, and the defect report found 430 MB in use for a file of 4 MB.

## Finding the chunks

The extents of one chunk can lie anywhere in its file, so only a scan of the file finds them. The question is when to scan. Only the last option was built.

| Option | Why not |
|---|---|
| Scan all files periodically | Costs in proportion to the volume, and a database fills a small volume between two passes. |
| Live bytes in each chunk's record | Each chunk that falls below the threshold needs a scan of the whole file. Version 1 has no such counts. |
| The exact dead bytes of each file | Unknown for files of version 1, and a scan cannot set them while the file changes. |
| Count all overwritten bytes | Every overwrite of a whole file, which is the main job, would queue a scan. |
| **Count the bytes that die in surviving chunks since the last scan** | Needs no initial value. The threshold grows with the file, which amortizes the scan. |

One pass over the extents, queued by the entry that raises the version, covers what died under version 1.

## Applying a rewrite

A merge waits until its file has no unconfirmed upload. A file under steady random writes always has one, and it is the file that leaks most.
A rewrite therefore takes no lock. It changes only where an extent points, and skips the extents that an undo record names.
It compares chunk identities and offsets, so the parts that a concurrent write has left still move.

A rollback can restore extents that were hidden during the scan, so it queues the file again.

The first draft gave each batch a minute. A file whose scans take longer would never have finished, so only the single steps have timeouts.

A volume that dead bytes have filled can free them only by writing. Rewrites have their own session ID, by which the stores let them use the
reserve for repair. Merges add data, so they do not.

## Reused inode numbers

An item of `erased_ranges` outlives its inode. A faulty client that reused the number had its new extents deleted, and the rollback then released
a chunk twice and stopped all replicas. A floor per inode range would refuse every reuse, but creates commit out of order. Looking for
leftover extents misses an item whose range is already empty. A count of items per inode is exact, and is read only while that queue has items.

The first version of `FuzzFaultyEntries` passed without this check. It found the defect, in 1 of 24 seeds, only after it had been
taught to create fragmented files and to pick numbers from the queue.

## Cost

`BenchmarkSave`, three alternating runs at a load average above 200: 36.4, 29.7 and 31.0 µs before; 36.9, 30.7 and 34.1 µs after; 118 allocations in both.

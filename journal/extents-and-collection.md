# Extents, rollback and collection

## Problem

Apply is serial within a shard, and lease renewals queue behind it. Truncating or unlinking a file of 100,000 extents must
not take 100,000 deletions in one entry. A write must also be revertible until its chunks are confirmed, and every table
must stay bounded. The options below were reasoned; only the chosen ones were built.

## Erasing many extents

| Option | Why not |
|---|---|
| A range deletion in Pebble | Chunk references must be released one by one, and a rollback needs the extents back |
| A generation number per file | Handles truncation to zero only |
| Mark extents older than an index as dead | Reads and writes scan over the dead ones until they are reclaimed |
| **Layers** | Chosen |

Extents are keyed by `(inode, layer, end)`, and the inode maps ranges to layers. Erasing more than 128 extents raises the
range to a new layer and queues the old one. The new layer is the highest replaced one plus 1, so a sequential overwrite
keeps one range and no counter is needed. A rollback restores the old map. The price is that `st_blocks` is an upper bound
until the queue is done.

Measured by `TestCostIsIndependentOfFileSize`, on 40,000 extents: truncation, overwrite and removal each access fewer than
200 rows, and a reclaim command fewer than 5,000.

## Undo, not redo

Holding an unconfirmed write back until its confirmation would make rollback trivial, but the reply could not carry the new
attributes, and the confirmation would be a second change with a second round of recalls. So the write applies at once and
leaves an undo record.

The first version let a late confirmation succeed always, reasoning that a refused chunk can never be acknowledged. The spin
model of uploads showed otherwise: a store that loses its disk forgets its refusal. Rollbacks are now recorded, and the
confirmation fails.

## Bounded tombstones

A deleted chunk must never be referenced again, and a mount's session can last for months. One tombstone per chunk would
grow without limit. Chunk counters increase, so one floor per session and shard replaces them: a tombstone lasts 10 minutes
and then raises the floor. Raising it at once would fail a slow upload that began earlier.

## Queues

Scanning a table of unconfirmed uploads would step over the Pebble tombstones of every completed one, 15,000 a second at
peak. Queues are keyed by log index instead, and a worker keeps a cursor, so it passes each tombstone about twice. Ages come
from sampling the applied index against the monotonic clock, on followers too: a stepped wall clock changes nothing, and a
new leader recovers old items at once.

## Small appends

An inline append is joined to the previous inline extent, up to 4 KiB. Each 256 KiB of them is then moved to a chunk in the
background; apply compares a digest, so a merge needs no lock. 20,000 appends of 100 bytes end as fewer than 100 extents
(`TestSmallAppendsAreMerged`).

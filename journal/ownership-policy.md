# When ownership moves

## Problem

A subtree should reach the region that writes it within 10 s, at 3 writes a second as at thousands, with a tenth of its
traffic from elsewhere. A spool that every region writes must not bounce. Siblings must stay where they are.

## Counting

Decaying counts were rejected by arithmetic. When 1,000 writes a second from one region give way to 3 from another, the
old count needs about 12 half-lives to fall below a fifth of the total. A half-life short enough for that holds only two
or three of the slow writes. A sliding window of 4 s forgets both at the same speed, and grows only when it has too few
writes.

A window is split in halves to tell three things apart: one region (both halves agree), a mix (neither half has a
majority of 75%), and work in transit (one half is pure), on which nothing is done.

## Failed attempts

The first policy passed at 50 writes a second and failed at 3. A simulation of the policy alone then showed more: a
subtree of 1 to 200 directories beside a sibling that east writes 5 times a second, with the writers moving
east, west, europe, east every 20 s, and 10% noise.

| Fault | Seen as | Fix |
|---|---|---|
| Work in transit plus noise looked mixed | a slow directory became shared, and then needed twice the evidence | a mix needs 48 writes rather than 24, must last 2 s, and must still hold in the last 4 s |
| Two children with one region each looked mixed | their parent became shared | subtract what the children explain |
| A slow child had enough evidence before its parent | the children moved and the parent never did | children that just moved still count toward it |
| A slow child's window reached back before its parent's move | it moved back | ignore such a window |
| At high rates children crossed 80% one bucket before the parent | 80 moves per change of region with 200 directories, and 261 moves of the sibling or its parent in 300 changes | wait while the newer half shows the parent about to move |

Afterwards, over 120 changes of region for each rate and tree size:

| Writes a second | Mean time to move | Later than 10 s | Moves per change | Sibling moves |
|---|---|---|---|---|
| 2 | 4.2–4.3 s | 1–2 of 120 | 1.02–1.15 | 0 |
| 3 | 4.0–4.3 s | 1–2 of 120 | 1.00–1.34 | 0 |
| 5 | 3.9 s | 0 | 1.00–1.36 | 0 |
| 20 and 1,000 | 3.7–3.9 s | 0 | 1.00–1.01 | 0 |

The late cases are chance: at 2 writes a second, 10% noise sometimes exceeds 20% of a window for several seconds.

## Damping

Doubling the window from the first move would make the third move of a subtree take over 10 s even when each is
justified. The first two moves use 4 s, the third 8 s and the fourth 16 s. A window of 16 s never shows a dominant region
in a rotation of 10 s, so such a subtree ends at the hub.

## Trees that span shards

A directory in another shard than its parent always has a record. Each leader reports the writes below such directories
to the parent's shard, where they count as a child's, and copies the parent's record when that moves. A central planner
was rejected because it would still need this sweep for directories that nobody has written.

## On real mounts

A dev cluster on a busy machine (load average over 100), writers moving west, europe, east, with 10% noise. The time is
until `kivo owner` shows the new region for the subtree and for its first and last directory. No call failed, and an idle
sibling never moved.

| Tree | Writes a second | Owned after |
|---|---|---|
| 2 directories | 3 | 4.5–5.2 s |
| 100 directories over all shards | 4 | 5.3–6.1 s |
| 32 directories over all shards | 150 | 4.3–4.7 s |

The slowest whole save in a period with a handoff took 147–395 ms, and 309–536 ms in the periods without one, so the
machine's load hides the pause. In virtual time the slowest save across a forced handoff takes 60–270 ms, of which up to
160 ms is the save itself.

## A spool, against pinning and against moving on every write

`kivo bench spool --api --clients 100 --rate 20`, on a dev cluster at a load average of 100 to 170. The policy that moves on
every write is commit 4427db4. Cells are the p50 of a delivery, in ms, from east / west / europe. Rows of one load ran at
the same time or in the same quarter of an hour, so only large differences mean anything.

| Load | Policy | Moves of `tmp` | Delivery | Claim |
|---|---|---|---|---|
| even | windows | 0 in 5 minutes | 41 / 42 / 83 | 39 / 76 / 157 |
| even | every write | 1,100 in 1 minute | 78 / 102 / 102 | 49 / 74 / 94 |
| rotating every 10 s | pinned to the hub | 0 | 42 / 47 / 87 | 40 / 80 / 160 |
| rotating every 10 s | every write | 43 | 38 / 39 / 78 | 39 / 38 / 97 |
| rotating every 10 s | windows, damped per directory | 11 | 60 / 98 / 83 | 58 / 81 / 89 |
| rotating every 10 s | windows, damped per subtree | 5 | 39 / 40 / 81 | 74 / 132 / 152 |
| rotating every 10 s | and renames count twice (the policy) | 5 | 42 / 48 / 87 | 42 / 79 / 157 |

Moving on every write wins the slow rotation outright, because a handoff is one entry and copies nothing. It doubles the
cost of a delivery under even load, which is the common case for a shared directory, and it doubles the log's entries. A
shorter window for subtrees whose bursts have proved long would get some of that gain; it was not tried.

Two mistakes showed only here, with several directories. Damping was kept per directory, so when the parent was damped its
children made its moves. And a rename counted only toward its source, so `cur` looked idle and stayed in europe, where
every claim had to wait for it.

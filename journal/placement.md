# Placing directories in shards

## Problem

Shards should fill evenly, but a directory in its parent's shard shares the parent's leases and ownership record, and needs
no transaction. An inode never changes shard, so the choice at `mkdir` is final.

Figures are the largest shard's inodes divided by the mean, over 16 shards, measured on the state machines in memory
(`go test -v -run Spread ./internal/txn`). The goal is at most 2.

## Options

Placing by size alone was rejected without a run: a cache tree is often created before it is filled, when all shards are
empty, and would stay in one (16).

| Tree | A: size, or 16 siblings | B: also names like dates or hashes | C: dates from the first sibling |
|---|---|---|---|
| 256 hashed directories | 1.09 | 1.16 | 1.16 |
| 16 × 64 hashed | 4.30 | 1.11 | 1.09 |
| 16 × 16 hashed | not run | 1.14 | 1.33 |
| `YYYY/MM`, 1 year | not run | 4.01 | 1.34 |
| `YYYY/MM`, 3 years | not run | 4.01 | 1.33 |
| `YYYY/MM`, 8 years | 1.50 | 1.50 | 1.17 |

In A and B the first three siblings always stay, for `tmp`, `new` and `cur`. A failed because the first 16 siblings of both
levels stayed in one shard. Lowering 16 to 8 would have split ordinary source trees and still left 16 × 16 near 2. Names are
a better signal of a generated level than counts. B still kept 3 × 3 months together. C is the policy for buckets.

A further fault showed while writing the importer: concurrent mkdirs all saw an empty parent and all stayed. The placer now
counts those in progress, and 256 concurrent siblings reach 1.06.

Another showed on the dev cluster. The rotation skipped shards above the mean, and the parent's. After one import had filled
all other shards evenly, each was slightly above the mean, so a second tree of 200,000 files stayed whole in its parent's
shard. Buckets now skip only oversized shards.

## Busy directories

With policy C, the publisher workload kept its code, spool and session files in shard 0, which saturated. Measured load cannot
prevent that: an application's directories are created together, before any has traffic.

| Option | Verdict |
|---|---|
| Move a busy directory | Its number names its shard, and every cached path and open file holds that number. Not built. |
| Spread every directory | Separates `tmp` from `new`, and makes each directory of a code tree a lease of its own. Rejected without a run. |
| Spread the levels near the root | The same for the upper levels of a code tree. Rejected without a run. |
| D: the same, but only below directories that have never held a file; the first 3 siblings share a shard | Chosen. |

A directory without files groups separate uses, while an unpacked tree has a file near its top. The shard of the first siblings
is stored in the parent, so that racing clients agree on it.

| Tree, created before it is filled | C | D |
|---|---|---|
| 8 applications with 5 directories each | 16 | 2.02 (first version) |
| 32 such applications | not run | 1.30 |
| 64 `siteN/tmp` | 4.0 | 1.01 |

With 40 directories on 16 shards, hash collisions decide the figure. Fibonacci hashing was tried against them and gave 2.4.
The test uses 32 applications, because 8 sit at the limit of 2.

D first covered 4 levels. With 1,008 mounts, three spools on the fifth level then shared one shard, which saturated. Needless
spreading costs one round trip per directory when it is created, and one when a region first reads it; a shared shard costs for good. So
the limit became 6, and numbered siblings now put their subdirectories in consecutive shards. `kivo import` creates a directory's
files first, to keep trees together. `rsync` may not.

Clients that start together all see an empty parent: 216 of them put 62% of their files in one shard. The sibling count behind
a choice is now a precondition, and a client that loses the race chooses again, which costs it one more commit.

Load is an input only to the rotation, which skips shards with a high rate of log entries. Busy directories beside a file, or
more than 6 levels deep, still share their parent's shard.

## What does not spread

10,000 files, each created under a temporary name and renamed into one of 256 hashed directories:

| Temporary name is in | Largest ÷ mean |
|---|---|
| The destination directory | 1.15 |
| One `tmp` directory | 15.6 |

The last misses the goal. A file's inode is created in its directory's shard, because that makes a save one entry, and
the rename moves only the name. Creating it elsewhere would make each save a transaction, and would not help throughput:
all creates and renames still pass through the shard of the one temporary directory.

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
a better signal of a generated level than counts. B still kept 3 × 3 months together. C is the policy.

A further fault showed while writing the importer: concurrent mkdirs all saw an empty parent and all stayed. The placer now
counts those in progress, and 256 concurrent siblings reach 1.06.

Another showed on the dev cluster. The rotation skipped shards above the mean, and the parent's. After one import had filled
all other shards evenly, each was slightly above the mean, so a second tree of 200,000 files stayed whole in its parent's
shard. Buckets now skip only oversized shards.

Load is not an input. A new directory's traffic is unknown, and moving it away does not relieve a shard whose load comes
from existing directories.

## What does not spread

10,000 files, each created under a temporary name and renamed into one of 256 hashed directories:

| Temporary name is in | Largest ÷ mean |
|---|---|
| The destination directory | 1.15 |
| One of 64 `siteN/tmp` directories | 3.73 |
| One `tmp` directory | 15.6 |

The last two miss the goal. A file's inode is created in its directory's shard, because that makes a save one entry, and
the rename moves only the name. Creating it elsewhere would make each save a transaction, and would not help throughput:
all creates and renames still pass through the shard of the one temporary directory. With 64 sites, the first 16 stay with
their parent, and the tree is too small for the size rule to act.

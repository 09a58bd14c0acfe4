# Reserving consecutive shards for neighbouring directories

## Problem

At the peak on 24 shards, one shard had ten times the entries of its node's others. The publisher workload has seven busy places: three spools, one upload
directory and three session directories. They are created before any has load, and an inode never changes its shard.

- Each took its shard from an independent hash or from one client's rotation. By calculation, two of the seven then meet in 57% of the runs.
  One of three runs on a dev cluster put a spool and west's sessions into one shard. Which ones met at the peak was not recorded.
- In `/srv/{uploads,spool,sessions}`, uploads and sessions always met, because the first three siblings share a shard for the sake of `tmp`, `new` and `cur`.

## Options

| Option | Verdict |
|---|---|
| Create a busy directory's files in other shards | Each save becomes a transaction, and the name still passes through the directory's shard. Not built. |
| A rotation in each client, or a counter in the volume | Hosts that race to create one tree use up each other's turns, so the result is random again. Not built. |
| Separate all siblings | A rename from `tmp` would cross shards. Not built. |
| Number the tree | Chosen. |

The first five subdirectories of a directory reserve five consecutive shards, and sibling `i` gives its own subdirectories the block that is `i+1` blocks further.
Five is coprime to 16, 24 and 128, so many siblings still reach all shards. The sibling count was already a precondition of a `mkdir`, so racing clients agree, and
neither apply nor a format changes. The first three siblings still share a shard, except for names such as `sessions` and `locks`.
The first date below a directory takes that directory's reserved shard, instead of a turn of the rotation.

## Result

`kivo bench publisher --api --clients 12 --rate 600 --size 10KiB --spools 3 --warmup 1s --duration 6s`, on `kivo dev up --shards 24 --nodes-per-region 3`.
The entries include the setup, and about 350 per shard for renewals.

| | Runs in which busy places share a shard | Entries of the busiest shard | Entries of a region's busiest node ÷ its idlest |
|---|---|---|---|
| Before | 1 of 3 | 1,244; 1,515; 1,864 | 1.39; 1.29; 1.20 |
| After | 0 of 4 | 1,314; 1,180; 1,637; 1,271 | 1.24; 1.11; 1.04; 1.36 |

These few runs show little. `TestRacingClientsSeparateBusyDirectories` and `TestUsesOfOneApplicationGetDistinctShards` show that it is no longer chance.

## Cost and what remains

- Clients that race to create different names in a new directory near the root repeat a `mkdir` up to five times, instead of once.
- Seven busy places on three nodes must share nodes. Shards are assigned to nodes by count, not by load.
- From the sixth sibling on, and for the second month of uploads, the shard is still chosen by hash or rotation. Distant cousins can meet.
- A directory that replaces a removed one of at most five siblings can reserve a shard that a sibling has.

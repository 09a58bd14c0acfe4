# Accepted creates

**Problem.** After [every create was made to commit before `open` returned](bug-buffered-creates.md), a save of a new file took two round trips.
The kernel also locks a directory during a create, so ten uploading threads delayed the reads of other files there by 760 ms.

**Floor.** One commit, and so no message can have left the region when `open` returns. Any design at that floor gives up two statements:
a plain create is not durable at `open`, and another region can miss it until `close`.

| Option | Verdict |
|---|---|
| Buffer the create in the client under a lease on the name | The first design. It lost data: `link`, `rename` and `rmdir` ignored the lease, and a loser was rebound to the winner's inode. Made right, it needs every rule below, and a paused client also keeps its create outside the log. |
| Check the right at apply | A handoff moves the right unilaterally, so creates would fail without a fault. A right that leaves and returns passes the check. |
| Send every read of another region through the owner, so that none misses the name | An uncached miss rises from 30 to 70 or 90 ms, and waits 3 s when the owner fails. The proposal leaves at the acceptance, so a message from the creator outruns it by only about 10 ms. |
| **The replica with the exclusive right accepts the create, and proposes it at once** | Chosen. [Creates](../docs/design/creates.md) has the rules. |

## Results

Dev clusters on a 32-core machine. One thread per region saves 16 KiB in a closed loop for 10 s, while a second cluster runs the last case.
Each cell is the worst of three alternating runs of two builds that differ only in asking for the acceptance. Times are in ms, east / west / europe.

| Case | Without | With | Goal |
|---|---|---|---|
| Save, p50 | 67.4 / 67.5 / 147.7 | 35.6 / 35.5 / 75.5 | 35 / 35 / 80 |
| Save, p99 | 71.2 / 73.6 / 157.4 | 38.9 / 38.0 / 78.7 | 39 / 39 / 91 |
| Reads beside ten creating threads in europe, p50; creates per second | 689; 14 | 3.1; 128 | 20; 110 |

The median misses its goal by up to 0.6 ms in east and west; the best run had 34.9. One earlier run on another machine had 34.0 / 34.0 / 74.6, against 69 / 69 / 149 for version 3.

In the replicas' benchmark of a save that is not accepted, claims take under 0.5% of the profile, and the first lease 0.7%. The model holds in 5.5 million states, and each of its 18 planted mistakes is caught.
60 seeds of the simulation accepted 406 creates.

## What failed on the way

- **A create that a fault makes lost** let a `rename` publish an empty or partial file, so acceptance was off until such a loss [marked its name](lost-creates.md).
- **Applied state plus pending proposals does not suffice.** The former holder's create can commit after the transfer, and its confirmation can arrive before
  the new holder has applied that create. The model found this. A prototype kept one highest confirmed index per replica, which any lock's transfer raises.
  Now a transfer stays in the tracker until the replica has applied the index of its confirmation, so only that directory waits.
- **A fence per directory** (last addition by another replica, last removal) needed no table. But in a 4 s partition, a rename of an unrelated file failed the cut-off region's save.
  Tombstones per name are exact. They are written only for 30 s after an expiry, because no removal can intervene without one. Without a fault they cost a comparison.
- **Claims that expired after 15 s** let the same replica add and remove the name before the create's late copy. A claimed proposal is now never abandoned, so its result ends the claim.
- **A directory's `fsync`** waited for accepted creates and discarded their results. It now reports a failure once.
- **Cycles of waits.** A prepare waits for a right while its transaction holds intents elsewhere, and a transfer waits for accepted creates. One remedy was to obtain all rights before the
  first prepare, which costs a message to each shard. Instead no intent can block an accepted create: a reservation or check of an absent name also needs the right, and
  the create passes queued operations. A directory move locks no key of a create. The model deadlocks without any of its three rules on intents.
  It first missed one of them, because an expiry, which aborts intents, was always possible. Runs without an expiry are now separate.
- **The first lease at the create's arrival** cost a create that is not accepted one more packet (8.9 per save, against a limit of 8.25). It now travels with the acceptance or the response.
- **Accepting registrations of writers too** was prototyped. It blocked later renames in two ways, and became needless when [registration was removed](writer-registration-removed.md).

## Deleted

Leases on names, their offers in lookups, their hand-over to the new file, and reserved names. The replica grants the new inode's lease directly.
A mount of version 3 still asks by name. It gets a lease that its create binds to the inode; a transient lease would have cost it a third round trip.

## Costs

- `rmdir`, `chmod`, `chown` and `utimes` of a directory need its right, which is one more round trip from another region. No way to remove it was built:
  - An `rmdir` cannot be decided before the owner has reported its accepted creates. Acquiring the right with the removal of a directory's last name would hide that trip from `rm -r`,
    but a spool's consumers would then cost its producers their acceptance for 10 s.
  - `utimes` has a fence at apply already. But the leader confirms it before it applies it, and a create that it accepted in between would leave the directory's mtime unchanged.
- A region that adds a name to another's directory less often than every 10 s acquires the right each time. The owner's creates take two round trips for those 10 s.
- A file that is opened `O_RDWR` is watched by a request after its create commits. The mount keeps the write lease until then, so that no other mount's save is missed.

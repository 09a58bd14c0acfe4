// Package ownership decides which region owns each subtree of a shard. It has
// no I/O, clock or goroutines of its own.
//
// # When a subtree moves
//
// The leader of each shard counts writes per region and subtree, and decides twice a second. A write counts for its client's own
// region, also while the client uses another region's node.
//
// Rule (threshold):
//
//   - A new directory starts in its creator's region: unless its parent is shared or pinned.
//   - A subtree or file moves to a region: 80% of the writes in a window, and 60% in each half of it.
//   - The window: 4 s, or as long as 8 writes take (16 below a shared parent), up to 32 s.
//   - A subtree becomes shared, and the hub owns it: no region has 70% of at least 48 writes, for 2 s.
//   - Damping: the third move needs an 8 s window; after it a contended subtree waits at the hub, and needs 16–32 s to leave. 15 s
//     without contention undoes one move.
//   - A record follows its parent: when the parent moves and the subtree has no writers of its own, or after 10 idle minutes.
//   - A record is merged away: after 32 idle seconds with its parent's assigned region.
//
// The record goes on the deepest directory or file that contains 90% of the work, so siblings stay. Reads do not move ownership,
// because a region that only reads takes leases. The root directory stays with the hub unless it is pinned.
//
// Subdirectories in other shards follow within about a second. What was renamed in from another shard follows a pin once a scan of the
// subtree, at about 8,000 entries per second, has reached it.
package ownership

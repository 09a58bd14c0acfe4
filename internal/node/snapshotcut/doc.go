// Package snapshotcut runs the steps of a snapshot in all shards. The control leader calls it, and logs each step's outcome.
// model/snapshot_cut.pml checks the protocol.
//
// # Cuts and epochs
//
// The control leader freezes every shard, the slow ones first, and then seals each one. A frozen shard applies no change, so all were
// frozen at one instant. The seal commits, in the snapshot only, the transactions that every participant had prepared. If an upload from
// before the seal is rolled back later, so is its effect on the snapshot, which is ready once none is left. A freeze that times out fails
// the attempt.
//
// Each shard counts epochs, and snapshot S ends epoch S. Inodes, entries and extents store the epoch of their last write. Before a
// shard replaces a row that a snapshot reads, it moves the row to a history table, which is indexed by the epoch of that change. The
// index yields both the difference between two snapshots, and what a deletion frees. A chunk stores the epochs of its first and last
// use, and is repaired, scrubbed and audited like any other while a snapshot lies between them. A shard without snapshots stores none
// of this.
//
// Any replica serves a ready snapshot, without leases. kivo fsck checks the history and the retained chunks, and kivo fsck --snapshot
// NAME one snapshot's tree. The rules are in model/snapshot_cut.pml and model/snapshot_retention.pml.
package snapshotcut

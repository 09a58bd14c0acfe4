// Package fsck checks a volume while it is in use.
//
// Each shard checks one snapshot of itself, which is exact. The snapshots of
// different shards are taken at different times, so a mismatch between two is
// only a candidate. It is a problem if a later read shows that the inode has
// not changed since before the first snapshot.
//
// # Checks
//
// Check (scope):
//
//   - Every entry names an inode of its type; link counts and parents match the entries: Within and across shards.
//   - The root reaches every linked directory: Within and across shards.
//   - Extents are well formed and do not overlap; sizes, chunk reference counts, queues and locks add up: Each shard.
//   - The history of snapshots is complete and has no leftovers; every chunk that a snapshot reads is retained: Each shard.
//   - Every referenced or retained chunk whose upload is confirmed has a copy; copies are counted per region: Chunk stores.
//
// It reads one replica of each shard; --region chooses which. An inode whose links across shards change during the run is counted as
// skipped. A chunk that only some regions have is counted but is no problem, since repair copies it: a few are normal under writes,
// and all of them while a region is down. Chunk bytes are not read; the background scrub does that.
package fsck

// Package chunkstore keeps one node's chunks in append-only segment files,
// with an index in Pebble.
//
// A write costs one sync, of its segment. The index is updated afterwards
// without a sync, in a batch that also records how much of the segment it
// covers. Pebble loses only a suffix of its batches in a crash, so recovery
// replays the uncovered tail of each segment. Deletions, refusals and
// compaction sync the index instead.
//
// # Format, version 1
//
//	DATA/chunks/format-1                        empty; a directory with another version or none is refused
//	DATA/chunks/segments/000000000042.segment   append-only, about 64 MiB (capacity/128 if that is less)
//	DATA/chunks/index/                          Pebble
//
// A segment is a sequence of records. Integers are big-endian, except in the table. Segments are written with direct I/O where the
// file system supports it. Records of chunks above 256 KiB, and the file, may be followed by zeros. Small chunks overwrite zeros that
// were written ahead, so their sync needs no commit of the file system's journal. They share sectors, so the store assumes that a
// power cut leaves a sector with its old or its new content.
//
// Bytes (field):
//
//   - 4: KVC1.
//   - 20: ID: group (4), session (8), counter (8).
//   - 20: inode (8), size (4), checksum (8).
//   - 8: XXH3 of the above, seeded with segment << 32 ^ offset.
//   - 8 per block: table.
//   - size: data.
//
// An upload syncs only its segment. The index is updated afterwards without a sync, and recovery replays what it lacks. A busy store
// syncs small chunks once per 2 ms. Memory holds one entry per segment, group, refusal and recent session, and up to 131,072 recently
// written index entries. Reads share the descriptors of up to 256 segments, for a second at a time.
//
// Index key (value):
//
//   - b number: none; the first and the latest batch, which expose a table that the manifest has lost.
//   - c session, counter, group: inode, size, checksum, state (stored, damaged, deleted), sequence, segment, offset.
//   - l group, sequence: change log: ID, inode, size, checksum, state.
//   - p segment, offset: ID, for compaction and the scrub.
//   - t group, sequence: ID of a tombstone.
//   - d ID, r ID: none; a damaged chunk, a refusal.
//   - s segment: indexed size, live bytes.
//   - g group: chunk count, damaged count, data bytes, last sequence.
//   - h, e epoch: current epoch and sequence; last sequence of an earlier epoch. Each start picks a random epoch.
//   - m group, node: cursor in that node's log; for nodes 0 and 2³²−1, the assignments for which it has all chunks and all refusals.
package chunkstore

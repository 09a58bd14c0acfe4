// Package maintenance processes the queues of the shards that a node leads: it
// recovers abandoned transactions and uploads, and collects what is no longer used.
//
// Every change is an idempotent command whose conditions apply checks again, so
// a deposed leader that keeps working does no harm.
//
// # Queues
//
// Each shard keeps queues of background work, and its Raft leader processes them. kivo_namespace_queue_items shows their lengths, and
// kivo_maintenance_failures_total counts attempts that are retried. An item that fails does not block later ones, except in garbage.
// Ages come from the leader's monotonic clock.
//
// Queue (holds):
//
//   - intents: Prepared transactions and reserved names. After: 1 s, which a waiting client restarts. Action: Ask all participants,
//     then commit or abort.
//   - uploads: Writes whose chunks are unconfirmed. After: 1 s. Action: Confirm if every chunk has a copy, or restore the previous
//     content.
//   - outcomes: Committed transactions. After: 1 s. Action: Make sure that all participants committed, then forget.
//   - orphans: Inodes without links. After: 10 s. Action: Remove once no session has the inode open.
//   - erased_ranges: Extents that a large truncation, overwrite or removal hid. After: at once. Action: Delete 2,048 extents per
//     commit.
//   - garbage: Chunks without references. After: 2 s. Action: Delete from the chunk stores; the item stays for 10 min as a tombstone.
//   - merges: Files that grew by 256 KiB of writes of up to 4 KiB. After: at once. Action: Move the bytes from the shard to a chunk.
//   - rewrites: Files that may have mostly dead chunks. After: 5 s. Action: Move those chunks' live bytes to new chunks.
//   - surveys: The progress of one pass over the files of cluster version 1. After: at once. Action: Add files with partly used chunks
//     to rewrites.
//
// Orphans and erased ranges whose rows a snapshot keeps are collected at up to 32 MiB/s per node, and not while a replica's disk is full.
//
// A chunk that was uploaded but never committed is found by the chunk stores' sweep. It is deleted after its shard has logged that it
// can no longer be referenced.
//
// # Mostly dead chunks
//
// Overwrites and truncations leave dead bytes in chunks. A file is queued once the bytes that have died in its surviving chunks exceed
// a quarter of its data plus 16 KiB. The leader then rewrites each chunk of which the file uses less than half.
//
// What (bound):
//
//   - Chunks of a file that is not queued: 2.5 times its data, plus 32 KiB.
//   - Bytes copied: Less than the dead bytes freed, and so than the bytes overwritten or truncated; a failed attempt is repeated.
//   - Work of one node: 64 MiB/s copied, 200,000 extents/s scanned, 16 files and 16 new chunks of up to 2 MiB at a time.
//   - Extents in memory for one file: 262,144; a file with more partial extents is scanned several times.
//
// Rewrites and merges change no attribute, and keep the kernel's page cache. They recall read leases on the file, because its extents
// change. A rewrite runs concurrently with writes and unconfirmed uploads, and moves only the bytes that are still current. It may use
// the stores' reserve for repair, so it works on a full volume, unless a snapshot retains what it replaces: it then waits while space is short.
// kivo_maintenance_rewritten_bytes_total counts the copied bytes.
package maintenance

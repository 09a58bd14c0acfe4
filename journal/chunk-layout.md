# Segment files against Pebble values

**Problem.** A node stores chunks of 4 KiB to 4 MiB. The sync of a small one is on the path of every save, and bulk data
decides how many nodes 3 GB/s needs. Pebble was there already, and would have supplied recovery and compaction.

All figures are measured on one 32-core VM with a virtio disk and ext4. Other work kept its load average between 60 and
170, so only alternating runs are comparable.

## Layout

`go test ./internal/chunkstore -run '^$' -bench Put -benchtime 1x` has all three options. Each writes 1 GiB of synced
chunks. Ranges cover three runs. Pebble has 64 MiB memtables and no compression; "blobs" is its value separation.

| Chunks × writers | Layout | MB/s | p50 ms | p99 ms | CPU s/GB | Bytes written per byte |
|---|---|---|---|---|---|---|
| 16 KiB × 64 | segments | 211–284 | 3.5–4.7 | 11–12 | 6.7–6.9 | 1.05 |
| | Pebble values | 185–256 | 2.2–3.4 | 8–19 | 8.8–10.2 | 2.7–2.8 |
| | Pebble blobs | 238–254 | 2.1–2.6 | 7–9 | 6.7–8.0 | 1.9–2.0 |
| 256 KiB × 16 | segments | 682–969 | 4.4–5.9 | 7–14 | 1.4–1.5 | 1.01 |
| | Pebble values | 275–307 | 6.0–7.5 | 363–436 | 6.3–7.3 | 2.6–2.8 |
| | Pebble blobs | 254–313 | 5.6–6.9 | 369–463 | 5.7–6.9 | 1.9–2.0 |
| 4 MiB × 8 | segments | 1,113–1,224 | 26–29 | 33–45 | 0.7 | 1.00 |
| | Pebble values | 218–237 | 38–46 | 658–1,012 | 6.3–6.8 | 1.9 |
| | Pebble blobs | 280–397 | 40–46 | 466–714 | 4.6–5.2 | 1.9 |
| 16 KiB × 2 (timed) beside 4 MiB × 2 | segments | 804–923 | 2.3–2.8 | 6–7 | 0.9–1.0 | 1.00 |
| | Pebble values | 319–327 | 7.8–9.7 | 298–341 | 6.4–7.1 | 2.6–2.8 |
| | Pebble blobs | 291–336 | 1.7–7.0 | 259–318 | 5.9–6.8 | 1.9 |

Segments were chosen. Pebble has the better median for 16 KiB chunks alone, but its stalls reach small chunks as soon as
large ones are written. The runs are too short for Pebble's deeper levels, which flatters it.

## Index

`-bench Index -benchtime 3000000x`: 100 bytes of index per chunk, 4 MiB of Go heap besides the 128 MiB block cache, a reopen
in 0.24 s, and 38 µs per random lookup (4 µs at 300,000 chunks, which fit the cache). Extrapolated, 150 million chunks on one
node need 15 GB of index and no more memory. Lookups would then read the disk, so each write looks its key up before it takes the store's mutex.

## Direct I/O

Copying into the page cache was 45% of a replica's CPU time in a bulk upload. Chunks above 256 KiB now bypass it. Three
alternating runs of 768 MiB through a mount of the dev cluster:

| | MB/s | Forwarding node, CPU s/GB | Other replica, CPU s/GB |
|---|---|---|---|
| Buffered (before "Write bulk chunks with direct I/O") | 241, 383, 401 | 8.1, 6.8, 6.5 | 5.9, 4.2, 4.3 |
| Direct | 327, 450, 576 | 5.7, 4.3, 3.6 | 3.1, 2.2, 1.6 |
| Direct, and TLS records batched into one system call | 350, 528, 576 | 5.7, 3.5, 3.0 | 2.9, 1.8, 1.6 |

Writing a whole chunk at once delayed the small syncs beside it. In the mixed benchmark:

| Write | Small p50 ms | Small p99 ms | MB/s |
|---|---|---|---|
| buffered | 0.9–1.9 | 7.5–10.6 | 816–1,427 |
| direct, 4 MiB | 2.2–5.1 | 6.9–15.4 | 930–1,826 |
| direct, 1 MiB | 2.3–3.7 | 6.0–9.5 | 846–1,136 |
| **direct, 512 KiB** | 1.5–2.5 | 5.0–6.5 | 847–1,095 |
| direct, 256 KiB | 1.2–2.1 | 3.8–5.8 | 594–920 |

The price is that the first read of a large chunk comes from the disk.

## Not adopted at first

Overwriting a zeroed segment spares the sync a size change: p50 0.39–0.45 ms against 0.73–0.93 ms for an append, in a
throwaway program. That is about 1% of the shortest floor, and it would write every small chunk twice.
[Later measurements](chunk-bandwidth.md#small-writes) reversed this, and moved small chunks to direct I/O too.

# Ordered reads and upload confirmations share entries

## Problem

In the `publisher` mix, 19% of the log's entries confirmed an upload and 18% ordered a read. Neither changes what any client sees,
and each cost a proposal, three appends and three applies. A confirmation also stored a result, which a later entry deleted.

## Options

| Option | Result |
|---|---|
| A read uses an entry that is already in flight | Wrong: that entry may have committed before the read began. |
| A read waits for others, or for the entry in flight | Not built: up to a round trip more for a call that a user waits for. |
| **The reads of one `Advance` share an entry** | Built. No read waits, so it gains only while requests queue for the replica. |
| Confirmations wait for the next tick | Not built: readers of a new file would wait 25 ms more on average, on an idle cluster too. |
| **A confirmation travels in the next entry of a busy replica** | Built. It is sent at once at an idle replica or if a local read waits, and otherwise within 50 ms. |

The cost is that a reader in *another* region can wait up to 50 ms longer for a file that was just saved through a busy replica.

## Measurements

`kivo bench WORKLOAD --api --warmup 1s`, on a dev cluster with 8 shards on tmpfs. One run each, on a host with a load average of 77 to 121, where
requests queue more than on a quiet one. The counts include renewals and the benchmark's final verification.

| Workload | Writes | Confirmations | Ordered reads | Entries per write, before → after | Node CPU per write, ms |
|---|---|---|---|---|---|
| `save --clients 10 --rate 500 --size 16KiB` | 16,500 | 16,500 | 11,000 | 2.80 → 1.98 | 3.9 → 3.3 |
| `save-shared --clients 30 --rate 1500 --size 2KiB --concurrency 64` | 49,000 | 0 | 44,000 | 1.96 → 1.34 | 1.6 → 1.5 |
| `publisher --clients 20 --rate 2750 --size 10KiB` | 20,000 | 9,400 | 18,000 | 2.78 → 2.36 | 3.6 → 3.3 |

The second row has no confirmations, so it is the gain of shared reads alone: 44,000 of them needed about 14,000 entries. The CPU times are within this host's noise.

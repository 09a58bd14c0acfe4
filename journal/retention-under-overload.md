# A backlog ended the retentions that kept its reads out of the log

**Problem.** After the surge of `scripts/hot-shard.sh -share-listings=false`, the entries per request stayed near 2 while lock requests were few. The nodes' counters showed west and europe
returning and retaining the spool's directories every few seconds, and ordering up to 1,000 reads per second each.

**Cause.** A replica that lags returns its retentions, so that other regions' writes need not wait for it. But the replicas of a saturated shard lag in turn, and their writes wait for the log anyway.
Each return then sent a claim's lookups and listing through the log too, under the mount's rename lock. So delay added work, and only in the regions that do not own the spool.

**Change.** Lag counts against a retention only while another replica reports spare capacity, which is when a return helps someone. `TestLagInASaturatedShardOrdersNoRead` fails without it.
A peer of version 4 reports none, so a replica whose peers are both of that version keeps its retentions while it lags.

**Measured** on 12 reserved cores of a busy host, in single runs, for the 20 s after the surge. Each pair differs only in this change. No run had recovered by then.

| | Ordered reads of the run | Entries per request | Requests completed per second | In progress at the end |
|---|---|---|---|---|
| At `3575e5ba`, without; with | 12,020; 598 | 1.96; 1.76 | 4,865; 4,653 | 23,200; 28,000 |
| At `c765b5da`, without; with | 21,739; 1,163 | 2.2 in the first 15 s; 1.56 | 4,598; 6,069 | 27,500; 6,000 |

The first pair shows no gain in throughput. Its load generator was saturated, probably because each waiting consumer kept its whole listing in the one heap. In the second pair a consumer keeps only the three names that it will try.

**What failed.** Raising the limit of the lag to 5 s left 6,800 ordered reads and 50 returns, because each write was still charged with the lag.

**Still open.** With the batched markers of local locks as well, that load stayed at 1.39 entries per request, but had 11,700 requests in progress 20 s after the surge. The host took 89 core-seconds from that run, the load generator
used 4.6 of its 5 cores, and the nodes ended below their usual load. About 8,000 jobs were queued by then, and listing and decoding them took a tenth of the generator's CPU time, without garbage collection.
At `833affba`, with no steal, the requests in progress fell from 20,400 to 600 within 15 s of the surge's end, and then rose to 4,000, with the generator at 4.7 cores and the nodes at 1.5 each. A profiler ran during part of that time.
So the run fails, and whether the shard would pass with more cores for the clients is not measured.

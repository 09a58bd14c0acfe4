# The cost of the log and the mesh

**Problem.** At 1,000 saves/s, nodes used 27 to 50% of their cores, and CPU time grew far more slowly than the rate
([scale](scale.md)). So the cost was per message and per sync. The suspects were gRPC, Pebble as a log, and garbage collection.

**Setups.** *VMs*: one 8-core node and 200 API clients per region, 30/70/80 ms, software tunnels, up to a core of steal per node; single runs
of 8 to 10 s. One such node has the load of one node in a region of three. *Host*: a dev cluster on a 32-core EPYC that ran nothing else, three alternating runs.

## Floor and counts

A commit needs three syncs and five messages: two appends, two sync notices and one acknowledgement. Kivo sends the second
acknowledgement too, and a follower adds its proposal. All of them batch across groups, so the floor per entry under load is a copy and a checksum.

The hub's node on VMs, per second, before the changes below and before the shard's record cache:

| Saves/s | Entries | Syncs | Envelopes | All mesh messages | `write` calls | Context switches | Cores: process; machine |
|---|---|---|---|---|---|---|---|
| 300 | 890 | 620 | 2,540 | 3,780 | 6,170 | 20,100 | 1.5; 2.2 |
| 5,100 | 10,290 | 260 | 2,410 | 8,200 | 18,250 | 21,000 | 5.4; 6.9 |

Of the 890 entries, 192 are lease renewals, which are the idle load. Seventeen times the saves made no more envelopes and fewer
syncs. In a profile at the higher rate, taken with the dedicated connections below, the event loop, the log store and the mesh together took 7.7% of the process, and Pebble's
memtable for the log 0.6%. Applying took 24% and chunk writes 12%. **The log was not the bottleneck**, so a purpose-made log was not built.
It would also have to rewrite old segments, because one group's lagging follower would pin the entries of all.

With 1,008 mounts at 61,000 requests/s, after everyone's changes, a hub node made 550 syncs and 3,900 envelopes per second for 12,000 entries.
The loop took 5.8% of its CPU time, the WAL's writes and syncs 2.5%, and the mesh 4.3%. With 100,000 requests/s offered there was no election and no lease expiry.

**Where the time goes.** A trace at 3,000 saves/s, with six of eight cores busy, showed each wake-up waiting for a processor: 10 to 390 µs
at p50 and 1 to 4 ms at p99. Later, at 3,600 saves/s, a sync took under 0.8 ms at p50 and under 3.2 to 6.4 ms at p99, and an apply batch under 0.2 and 1.6 ms.
The rest of the VMs' p99 of about 75 ms was not separated. Bare TCP there takes 3 and 9 ms within a site, a save makes two such trips,
and whenever west stalls, east commits through europe. On the host, 4,500 saves/s of 1 KiB took 33.4 to 34.1 ms at p50 and 37.5 to 42.6 at p99 in
east and west, in the three runs with little steal.

## What each change gained

| Change | Measure (host) | Before | After |
|---|---|---|---|
| Own connection without HTTP/2, for the mesh and the metadata streams | CPU time of both ends per round trip (`BenchmarkRoundTrip`) | 66–73 µs | 26–30 µs |
| | the same per 256 KiB (`BenchmarkStream`) | 897–957 µs | 609–677 µs |
| Tables written in 256 KiB pieces, not 4 KiB | CPU time per entry of 4 KiB (`BenchmarkLogStore`) | 42–46 µs | 37–41 µs |
| The log's tables split by group | the same | 37–41 µs | 20–24 µs |
| | bytes rewritten per byte; p99.9 of a write | 3.6–3.7; 10–11 ms | 0.5; 3.8–4.3 ms |
| At most 1,000 syncs per second | cores of the hub at 4,500 saves/s; p50 in east | 2.37–2.58; 34.5–35.3 ms | 2.21–2.37; 34.3–34.9 ms |

- **The streams' gain did not show in a whole node.** On VMs the process used 5.4 cores before and 5.2 after, which is within the noise.
  A comparison on the host was void from steal. Batches shrink as messages get cheaper.
- **Small fsyncs found the table writes.** With 4 KiB in each entry, flushes and compactions made 42,000 `write` calls per second and took 15% of a node.
- **Yielding before a flush** was meant to gather a batch. It doubled the flusher's wake-ups, and under overload sent every heartbeat to the
  end of the global run queue, as gRPC's writer did once more. A node with 22,000 goroutines lost five leaderships with no fault. Both
  yields are gone; their share of the cure was not measured apart from the bounds on goroutines.

## Tried and dropped

| Option | Result |
|---|---|
| The event loop runs at most every 0.5 ms; every 1 ms | 8% and 25% less CPU time on the hub, but 0.9 and 2.3 ms more at p50 (host). The goal leaves 4.5 ms in all, and batches grow by themselves when CPU time is short. The commit "Pace the event loop" has it, and the next one removes it. A [later design](log-path.md) adopts the interval of 1 ms. |
| Each mesh link flushes at most every 0.5 ms | 2.31–2.39 cores against 2.37–2.58 (host): too little to tell. |
| Garbage collection every 10 s, with up to 2 GiB of garbage (cb1e6f4, removed in 3e72421) | A wrong guess. A trace had shown marking for 6% of the time. But the record cache enlarged the live heap, which spaces collections anyway. In the quietest pair of runs p99 was 37.5/38.1 ms with it and 38.2/37.9 without, at the same CPU time and 160 MB more memory. On VMs, touching the fresh pages added about 40% to system time in the first seconds. |
| A state memtable of 16 MiB, not 64 | 2.3 against 2.5 to 2.6 cores of user time (VMs, one run), within the spread of the machines. It would also flush more often. |
| Transparent huge pages | 0 to 13% less user time (VMs, one run per node). It is a setting of the host, and was left alone. |

## Snapshots

With 150 million files, a rebuild was bound by the WAN at 35 MB/s, although the state shrinks tenfold on disk. Parts are now compressed with
zstd, and a node reads at most 256 MiB/s for them, so that compression cannot take half its cores. [Large namespace](large-namespace.md) has the rebuild times.

# Following the bottleneck on separate machines

**Result.** The targets were missed. No rate met a p99 of 1.3 times the floor, the publisher mix holds about a third of its target
rate and collapses above it, and writes reached 1.4 of 3 GB/s. No completed run had a wrong answer.

**Method.** AMD EPYC virtual machines in three sites, with 30, 70 and 80 ms between them. Traffic went through software tunnels that
use the machines' own cores and add up to about 3 ms within a site, and some machines lost a quarter of their CPU time to other
guests. Each region had three 8-core nodes, and eight 8-core client hosts with 42 FUSE mounts each: 1,008 mounts, one process per mount.
`kivo bench` ran with `--size 10KiB`, on a nearly empty volume. Every figure is one run, of 10 s unless stated. Latencies are p50/p99 in ms.

## Saves alone (e8518a4)

| Saves/s | Server requests/s | Node CPU | east | west | europe |
|---|---|---|---|---|---|
| 1,000 | 5,000 | 27–50% | 44/64 | 44/59 | 84/96 |
| 2,500 | 11,100 | 38–59% | 43/63 | 43/61 | 82/95 |
| 5,000 | 15,800 | 56–72% | 51/120 | 53/157 | 89/209 |
| 10,000 | 30,200 | 66–79% | 77/328 | 69/235 | 101/290 |
| 15,000 | 44,700 | 69–84% | 253/2517 | 223/1500 | 180/582 |

Goodput held and no lease lapsed. CPU grows far more slowly than the rate, so the cost is per message and per sync, and batching
absorbs it as queues form. The profile at 15,000/s is flat: applying 21%, system calls 18%, Pebble point reads 16%, chunk writes 12%,
allocation 9% (these overlap). Even at 1,000/s a save is 14 ms above its floor, while 10,000 fsyncs/s take 38/75, 38/81 and 77/99.
A save adds a lookup and a chunk upload within the site; how much of the gap is the tunnel was not separated.

## The publisher mix

| Commit | Requests/s | Server requests/s | Durable/s | Save: east | west | europe |
|---|---|---|---|---|---|---|
| e8518a4 | 8,000 | 11,900 | 1,350 | 2904/19235 | 1684/18252 | 611/15516 |
| 170e220 | 4,000 | 8,900 | 960 | 53/80 | 51/69 | 93/143 |
| 170e220 | 8,000 | 13,500 | 1,910 | 54/78 | 49/70 | 96/139 |
| 170e220 | 16,000 | 21,000 | 3,820 | 55/99 | 51/79 | 100/163 |
| 170e220 | 32,000 with churn; 48,000 | no result: not drained 30 s after the load ended | | | | |

**First collapse.** A rehearsal with 6 mounts had shown nothing. With 1,008, each listing of the shared spool leased every entry to
its lister, so each claim recalled many mounts, and every acknowledgement rescanned all waiting operations. That saturated the mutex
of shard 0, which also held the code and the session files, so everything waited. Two renames failed with `ESTALE`. Not leasing young
entries of a busy listing, and coalescing acknowledgements, went in together and cut the p99 at 8,000/s from 19 s to 78 ms.

**Second collapse, still present in 170e220.** At 48,000/s, leasing listed entries again took 3.0 s of a 5 s profile. The likely
cause is a feedback loop: once the spool has a backlog its entries are no longer young, listings get slower, and the backlog grows.
The 48,000/s run inherited the backlog of the one before. Killing the hub at 16,000/s also gave no result within 30 s; no profile was taken.

A spool by itself, at 300 jobs/s from all mounts, delivered in 45/70, 80/139 and 166/320.

A later commit leases no entries of a directory from which names are being removed. It has a test, and was not run at this scale.

## Losing the hub (e8518a4)

East's nodes were killed for 17 s during 45 s of 5,000 saves/s ([plot](../docs/region-failure.svg)). No call failed, and all 244,599
acknowledged changes were read back. The worst second had a p99 of 3.8 s. After 5 s, west and europe had a p50 near 100 ms against a new
floor of 80 ms, and east's mounts, served remotely, near 180 ms. The p99 stayed at 110 to 600 ms, so the goal of 1.3 times the new floor
was missed. Failback caused two more spikes of up to 1.5 s for east. A run with a partition was void, because the fault ended before the load began.

## Bandwidth

Files of 267 KB through the Go API, on separate clusters of 6-core nodes. The 60-node runs deleted 90% of the files after 10 s.

| Nodes | Offered MB/s | Written MB/s | Duration | east | west | europe |
|---|---|---|---|---|---|---|
| 3 | 120 | 119 | 10 s | 92/1225 | 96/458 | 189/446 |
| 15 | 600 | 528 | 10 s | 135/749 | 1047/5808 | 161/570 |
| 60 | 1,000 | 1,003 | 15 s | 52/109 | 52/108 | 92/169 |
| 60 | 1,400 | 1,398 | 20 s | 60/197 | 57/143 | 94/170 |
| 60 | 2,000 | 936 | 12 s | 129/29114 | 336/29000 | 1130/27165 |

Plain TCP between the same 60 machines, all sending at once, delivered a median of 138 MB/s to each, and 64 to the slowest. Their
disks wrote a median of 411 MB/s, and 96 at worst. Data is spread evenly, so 2 GB/s needs 100 MB/s at every node, which the slowest could not
take. **Goodput fell by a third past that limit**, and pings timed out behind the data: writers do not steer away from a slow node soon enough (inferred).

## Not run

150 million inodes, twice the target rate, the target rate with a region down, the publisher's real file sizes, and revalidation counts.

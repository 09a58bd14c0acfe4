# Following the bottleneck at peak load

The figures are in [the archive](benchmark-archive.md#scale). This entry records how they came about. Every figure below is
one measured run unless it says otherwise. Triples are east / west / europe, in ms. Several changes landed between most runs, so a
gain belongs to the group; the entries of each area give what a change gained by itself.

**Method.** Virtual machines in three sites, three 8-core nodes per region, and 1,008 FUSE mounts on 12 to 42 client hosts of 8 cores.
`kivo bench publisher --size 10KiB` unless stated. A separate probe times bare TCP round trips and `fsync` on the same machines during
each run. Profiles come from pprof, and from `perf` for whole hosts.

## The machines set a floor above the goal

Idle, a round trip within a site takes 3 ms at p50 and 9 at p99, and east–west takes 31 and 43. The goal for a save's p99 is 39. A save
is one trip between sites and at least two within one, so the goal is out of reach here. A quieter hour gave p99s of 6 and 33 at idle, and 19 and 48 at peak. What can be learned is the capacity, and the
distance from the probe. Tunnels also take up to 2 cores of each node, and limit it to about 140 to 170 MB/s.

## The generator was wrong in four ways

| Fault | Effect | Change |
|---|---|---|
| Churn replaced the load process, but not its mount | no session ever ended, and no cache was ever cold | a mount per process |
| A process read only its own images | nearly all image reads were cache hits | each image is announced to three other processes |
| A consumer claimed from a listing up to 10 s old, with one attempt | lost races outnumber the spare claims until the backlog reaches about 28,000 jobs, even on an ideal volume (computed) | a listing for every job, and up to three attempts; 15 times more listings |
| An overloaded run ended with an error | "no result" for every interesting case | it reports what it measured |

The load processes also took 2.3 of a host's 8 cores. A `timerfd` in place of a timer and `nanosleep`, and no idle processors for the Go
runtime to poll for, halved that. Runs up to c684e22 allowed 64 requests in progress per client, so queued renames also held up that client's saves; later
runs use the default of 256. Peak runs use three spools, so that each has 336 mounts in three regions; one spool is a separate case.

## Steps

| Commit | Offered requests/s | Outcome | Bottleneck |
|---|---|---|---|
| e8518a4 | 8,000 | save p99 19 s | listings leased every spool entry to every lister, and each acknowledgement rescanned all waiting operations |
| 170e220 | 16,000; 32,000 | p99 99 / 79 / 163; no result | the same, once a backlog made the entries old |
| c8912d5 | 24,000 | p99 3,766 / 305 / 2,707, with nodes at 3.4 of 8 cores | recalls that lapsed (below) |
| 187695d | 15,000 saves | 11,800/s done; 5 elections without a fault | point reads at apply; a goroutine per upload, 22,000 on one node; 262 ms per chunk write |
| 3015e1a | 15,000 saves | all done; p99 240 / 145 / 196 | |
| 3015e1a | 40,000 | p99 1,523 / 672 / 820 | one shard had the upload directory and all three spools; 3 shards were empty |
| e80d594 | 65,000 | 13,900 durable/s; p99 916 / 318 / 671; spool p50 2 to 10 s | scans of a backlogged queue under the shard's mutex; three serial trips per claim |
| 3e72421 | 65,000 | 15,250 durable/s; p99 191 / 266 / 227 | none in the nodes' profile |
| 3e72421 | 100,000 | 18,300 durable/s; p99 3 to 12 s | the kernel runs one cross-directory rename per mount at a time |
| c684e22 | 66,000, on other machines | p99 311 / 275 / 325 | |
| 0a503b7 | 132,000 | 9 mounts lost their sessions | cancelled renewals (below) |
| 0eb41e2 | 132,000 | 23,700 durable/s; no session lost | client hosts' CPU, and renames |

**Lapsed recalls.** A mount whose rename holds a directory's lock cannot invalidate a name in it, so the recall waits 1 s for the
kernel's timeout. Shared directories are meant to get no timeouts, but the evidence that a directory was busy aged from when the request
was sent. A slow response thus arrived looking quiet, got a timeout, and made the next response slow. Killing the hub started this loop at
only 8,000 requests/s: all three regions fell to a p50 of 20 to 40 s and stayed there after the hub had returned, with 28,270 lapsed
recalls and nodes at 1.8 cores. Fifteen mounts on one machine did not reproduce it. With the evidence counted from arrival, and no leases
on the names of a queue, the same failure at 16,000/s stalled saves for 3.6 s.

**Client hosts.** A mount daemon cost 2 to 4 ms of CPU per request, mostly wake-ups: the Go runtime's monitor thread alone was 17 to 21%
of a host. pprof showed about 60% of the daemon's real CPU time, and `perf` the rest. Waiting for FUSE in the runtime's poller, on one
processor, took daemons from 1.5 ms per request at 40,000/s to 1.0 at 32,000/s; lower rates otherwise cost more per request.

**Serial trips.** With 3 ms per local trip, each lookup or `getattr` before the commit shows. Answering permission checks of directories
from leases cut the nodes' inode reads at peak from 21,500 to 3,900 per second. Looking up a rename's target beside its source took a claim
from europe from 236 to 173 ms.

**A 6 s cut ended sessions.** Six of a spoke's 336 sessions ended, and the region resumed 7.8 s after the cut began. TCP's retransmission
backoff (0.3, 0.8, 1.9, 4.1, 8.4 s) was the inferred cause, and is now capped at 1 s.

**A restarted hub was expired again** in four shards, because it joined while it was still catching up. It now joins afterwards.

**Cancelled renewals.** The cap was not enough: 15 and 8 sessions still ended in two cuts, 9 under overload, and 2 when the hub was killed.
The last two groups were on the busiest client hosts, and the nodes logged no expiry. A client cancelled each call of the control
service after 1.5 s and tried the next node, so a daemon that was itself the slow party never finished one (inferred; a unit test
reproduces it). A slow attempt now continues for 5 s beside the next. One more run of each of the three cases lost no session; the cuts were repeated without `--cached-files`.

## What is left

- **Losing the hub on 24 cores** varies from run to run: four storms completed 9,150 to 14,000 durable operations/s. All of east's mounts move to
  west. In the worst run one node there took 2.2 s per inode read and served ten times as many as its neighbours. The likely loop is that a saturated shard
  lets client leases end, so cached reads come back to it; that run was not profiled. Not tried: sending some of the
  mounts to the third region, and serving reads outside the shard's mutex.
- **Revalidation** checks every cached fact, 6 to 11 million per storm. One check per directory would need a version that covers its files.
- **Log entries.** Ordered reads and upload confirmations are 40% of the entries at peak.
- **Handoffs.** 22 to 759 subtrees changed owner during a storm. Why was not examined.
- **Placement.** Busy directories meet in one shard by chance, which may explain why two upload directories did worse than one.
- One mount in about 15,000 could not open its first session for 20 s on a healthy cluster (3015e1a). The cause is unknown, and it did not recur.
  A later attempt on a dev cluster opened 32,555 sessions through the Go API, 45 at a time: none failed, and the longest took 2.3 s.
- No cluster met the latency goal. On a network without tunnels, a lightly loaded one does; peak load has not been run on one.

## Wrong guesses

- That the nodes' CPU would be the limit. No collapse had a node above 4.5 cores of 8; each was a queue behind one mutex, lock or timeout.
- That the control log would suffer from 1,000 renewing and churning sessions. It never appeared in a profile; the sessions were lost
  on the client's side. Neither it nor the lock tables were changed.
- That a small rehearsal finds the collapses. None of them showed with fewer than several hundred mounts.

## Ten minutes at the peak, with killed mounts

24 cores per region and 1,008 mounts, after retained leases and the new admission. The churn now kills a tenth of the departing mounts. Each row is one run.

| Commit | Planned | Result |
|---|---|---|
| `cc04e6b` | 180 s | Every request started. The median second had a save p99 of 0.2 to 0.6 s until the last 30 s, in which 54,635 requests were shed and it rose to 19 s in west |
| `f41b79c` | 600 s | Collapsed after 1 to 2 minutes, with 810,918 requests shed. Stopped after 6 minutes |
| `aa169df` | 600 s | Nothing shed, but a backlog formed after 1 to 3 minutes, and 3.3 million requests never started. The disks filled in the last minute |

- In the second run, 28% of one replica's time went into copying and sorting all write leases for each transfer of a file's right, and the result was discarded.
  The sort had been added to make the order of events repeatable. `aa169df` removes it from that path; shedding ended, and the backlog remained.
- In the third, a spool's replica served 370 listings/s, and spent 5.2 of 8 s computing the size of their names, two thirds of it under the shard's mutex.
  Overlapping listings on one mount restarted each other's collection of a base, so they got whole pages instead of differences. That was fixed afterwards
  (50 overlapping scans: 10.3 to 1.7 MB), and **not run again at this scale**.
- Deliveries and listings had a p99 of minutes while their medians stayed near 0.3 s. Probably the renames that queue on a mount take all 256 of its load process's
  slots, which then delays its other requests too. That was not confirmed.

The next steps are a rerun with the listing fix on larger disks, and the size of a shared page computed once.

**Wrong guess:** that the short runs had shown the cost per request. They ended before a spool had a backlog or a replica had thousands of leases.

# The tail at a load that one machine holds

**Problem.** At an eighth of the peak, the p99 of saves, shared saves and deliveries was far above 1.3 times the floor. Compaction, log truncation, collection and the
garbage collector were suspected, and nobody knew whether a long run slows down.

**Method.** `scripts/peak.py --clients 42` (126 clients, 8,250 requests/s) on 32 cores of an AMD EPYC virtual machine that ran nothing else. The build is `9e08fc0` with one-trip
creates turned on. Each figure is one run, in ms for east / west / europe. No run had an error or a wrong answer.

## The tail is Linux's locks

| p99 | Mounts, 420 s, 20 of them killed | Go API, 30 s, none killed | Goal |
|---|---|---|---|
| Save | 41 / 41 / 81 | 38 / 37 / 77 | 39 / 39 / 91 |
| Save in a shared directory | 140 / 184 / 246 | 77 / 98 / 151 | 91 / 117 / 182 |
| Delivery | 240 / 300 / 288 | 77 / 98 / 98 | 91 / 117 / 117 |

The same nodes under the same requests meet every goal through the Go API, which takes no lock of the kernel. In virtual time each p99 is within 2 ms of its floor. So the nodes add no tail.
Through a mount, the medians are within 4 ms of the API's, and the rest is a queue (inferred from that difference):

- A rename holds the mount's rename mutex and both directories for its commit. Deliveries and won claims alone give a p99 of [163 / 233 / 233](spool.md#floors), and there are as many lost claims.
- A listing holds `new` while it waits up to 70 ms for the changes in flight, and a rename waits for it with the mutex held.
- Half of the shared saves create a job in `tmp`, which each delivery locks for 70 to 90 ms. At 1.3 deliveries per second, over a tenth of them wait.

Fetching the listing in `OPENDIR`, which holds no lock, would remove the second item. It stays [rejected](spool.md#floors): the daemon cannot tell a `READDIR` that has waited for the lock from one of a
program that has waited for a save, and only the first may get the older listing.

## The last minute is as fast as the first

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Save p99 of the median second, east | 42 | 40 | 40 | 39 | 39 | 41 | 40 |
| Cores of the nodes | 5.2 | 5.0 | 4.9 | 4.8 | 5.0 | 5.3 | 5.0 |

Seconds with a garbage collection in a node had a save p99 2 ms higher than the others, and seconds in which a state store grew 1 ms. The data was on `tmpfs`, so this says nothing about syncs of a real disk.
At a sixth of the peak, for 30 s, the p99s were 42 / 41 / 82, 142 / 188 / 264 and 265 / 288 / 293.

## Killed mounts

The calls that took over 1 s waited for a killed mount (inferred from a run with a kill every 1.7 s, and the keys of its timed-out recalls). Most were on a session file that it had locked or cached, which the promises allow.
One kind stopped every listing of the spool for 2.8 s. A consumer had looked up `cur/JOB`, as Linux does before a rename, got a lease on its absence, and died. The claim of another region
then had to recall it, and the two names of a rename are released together. A directory that receives the claims of a listed queue now leases no absent name.
The rule needs the listing, so that a directory of uploads, which are renamed in from a `tmp` that nobody lists, keeps its cached absences.

## Overload

Four times the rate for 25 to 30 s, which at 126 mounts is half of the peak and saturates the clients' 20 cores:

| Mounts | Workers of a client | Save p99 during the surge | Saves are back after | The spool is back after |
|---|---|---|---|---|
| 126 | shared by all requests (creates of two trips) | grows to 11,010 | 21 s | 31 s |
| 126 | `--spool-concurrency 16` | 135 / 128 / 173 | 1 s | over 30 s |
| 63 | the same | 43 / 42 / 81 | 1 s | 27 s |

With workers of their own for the spool, 34,200 operations per second completed at 126 mounts, against 9,100 before the surge. So a hot spool slows nothing else in Kivo, and a saturated mount host recovers at once.

The spool itself cannot follow, whatever the number of mounts. Each is offered 11.8 uploads and claims per second, and its rename mutex passed about 7.8 (computed from the growth of the wait).
Even at the floor of 90 ms, with no lost claim and no listing, it would pass 11.1. Where all requests share a client's workers, the renames that wait fill them, and everything else waits in the load generator.

## The load generator

Of its 270 to 290 µs per request, a profile put 74% in the kernel, mostly in the switches and wake-ups of the workload's own FUSE calls. The wait for the next arrival took 13%, and no function of its own over 5%.
It is unchanged: little can go without dropping calls from the workload.

# One state machine per inode for its pages and size

## Problem

The pages and size of a file were six structs whose fields 25 files read or assigned, under the one mutex of the whole kernel cache.
Ten files assigned `knownSize`. Several functions named `Locked` released that mutex midway. Races were found only by load.

## Options (reasoned)

| Option | Verdict |
|---|---|
| Move the page, size and mapping caches whole, with their goroutines | It needs the client, the supervisor and `/proc`, so its orders cannot be enumerated. |
| Two enumerations, for the pages and for the size | The states overlap: a drop runs while new pages are filled, and raises that hold page locks run during a lowering. They would be derived values that decide nothing. |
| A queue of events with one goroutine per inode | A switch of goroutines for each of the ten events of a write. |
| **Private state, with one method for each former critical section** | Chosen. The orders that are possible stay the same, which can be reviewed section by section. |

A wait became an event that returns a channel instead of taking effect. Events that change the pages' deadline still run under the cache's
mutex too, because the supervisor must get deadlines in order, and a recall must be atomic across names, attributes and pages.

Two details changed. A fill that waits for a mapping's lease is now an ordinary blocked fill, which replaced a second list for drops to search.
The lease of a `SETATTR` is released by the goroutine that watches it, instead of by the request that proves its end.

## Enumeration

Threads are coroutines. The explorer replays a schedule, and skips states that it has seen. Six models have 75 to 2,035 states each, and run in 0.3 s.
They found no bug. Each of 11 variants that leave out one step fails, which shows that the models reach the races.

They have one page, and no timeouts, allocations, cached writes or `excessEnds`. They restate the daemon's order of events and do not run its code.

## Cost

The daemon's heap allocations fell from 11.2 to 10.2 per fill of one page, and from 15.1 to 13.1 per write of 8 bytes (20,000 calls, two runs each).
Time was not measured. The names and attributes were not extracted, and still share the cache's mutex.
